package durable

// blockBytes is the unit in which common file systems give room to a file.
const blockBytes = 4 << 10

// RoomFor returns the room that a file of some length takes on a disk.
func RoomFor(length int64) int64 { return (length + blockBytes - 1) / blockBytes * blockBytes }
