apiVersion: v2
name: shardroot
description: A sharded state store whose every answer is checked against one 32-byte root
version: 0.1.0
