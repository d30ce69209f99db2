package store_test

import (
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

var (
	apply       = storetest.Apply
	applyToMap  = storetest.ApplyToMap
	binaryValue = storetest.BinaryValue
	check       = storetest.Check
	churn       = storetest.Churn
	closeAtEnd  = storetest.CloseAtEnd
	contents    = storetest.Contents
	copyRows    = storetest.CopyRows
	copyVersion = storetest.CopyVersion
	filesOf     = storetest.FilesOf
	numbered    = storetest.Numbered
	openStore   = storetest.Open
	puts        = storetest.Puts
	repairTo    = storetest.RepairTo
	seal        = storetest.Seal
	smallFiles  = storetest.SmallFiles
	testOptions = storetest.Options
	tidy        = storetest.Tidy
)
