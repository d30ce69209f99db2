package versions_test

import (
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

var (
	apply         = storetest.Apply
	binaryValue   = storetest.BinaryValue
	check         = storetest.Check
	checkExcerpts = storetest.CheckExcerpts
	churn         = storetest.Churn
	contents      = storetest.Contents
	copyVersion   = storetest.CopyVersion
	filesOf       = storetest.FilesOf
	look          = storetest.Look
	numbered      = storetest.Numbered
	openStore     = storetest.Open
	puts          = storetest.Puts
	repairTo      = storetest.RepairTo
	seal          = storetest.Seal
	smallFiles    = storetest.SmallFiles
	testOptions   = storetest.Options
	tidy          = storetest.Tidy
)
