apiVersion: v2
name: tidewater
description: One member's node and gateway
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
