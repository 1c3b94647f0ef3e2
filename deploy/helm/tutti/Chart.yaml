apiVersion: v2
name: tutti
description: A proving cluster for rollups
type: application
version: 0.3.0
# A ledger member learns its place from the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"
