apiVersion: v2
name: tutti
description: A proving cluster for rollups
type: application
version: 0.4.0
# A member of the archive learns its place from the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"
