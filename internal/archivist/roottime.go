package archivist

import "time"

// RootTime returns the time of the newest root that the archive has stored, or zero. It asks no peer.
func (a *Archive) RootTime() time.Time {
	signed, err := a.storedRoot(a.Newest().Epoch)
	if err != nil {
		return time.Time{}
	}
	return signed.Time
}
