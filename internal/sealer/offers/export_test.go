package offers

// PretendManyUnits makes the coming epoch's lists count as later ones of a large registry.
func (b *Book) PretendManyUnits() { b.unitsAhead = fewUnits }
