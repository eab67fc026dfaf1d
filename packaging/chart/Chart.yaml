apiVersion: v2
name: holdfast
description: PostgreSQL behind proxies that carry transactions across a failover
version: 0.1.0
kubeVersion: ">=1.30.0-0"
