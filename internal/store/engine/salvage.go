package engine

func (db *DB) finishSalvage() error { return nil }
func (db *DB) rebuild() error       { return ErrDamaged }
func (db *DB) openLive() (*instance, error) { return db.open(db.fs.PathJoin(db.dir, "live")) }

// Salvage rebuilds the database if Pebble has met damage.
func (db *DB) Salvage() (bool, error) { return false, nil }
