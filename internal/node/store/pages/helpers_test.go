package pages_test

import (
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

var (
	apply       = storetest.Apply
	applyToMap  = storetest.ApplyToMap
	binaryValue = storetest.BinaryValue
	check       = storetest.Check
	contents    = storetest.Contents
	look        = storetest.Look
	numbered    = storetest.Numbered
	openStore   = storetest.Open
	pageSizes   = storetest.PageSizes
	puts        = storetest.Puts
	seal        = storetest.Seal
	testOptions = storetest.Options
	tidy        = storetest.Tidy
)
