apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shardroot.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Machines must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "shardroot.labels" . | nindent 4 }}
  ports: {{- include "shardroot.ports" . | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-reads
  labels: {{- include "shardroot.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.reads.annotations }}
spec:
  type: {{ .Values.reads.type }}
  selector: {{- include "shardroot.labels" . | nindent 4 }}
  ports:
    - {name: http, port: 80, targetPort: reads}
{{- if .Values.external.domain }}
{{- range until (int .Values.machines) }}
{{- $pod := printf "%s-%d" $.Release.Name . }}
{{- $name := dict "external-dns.alpha.kubernetes.io/hostname" (printf "%s.%s" $pod $.Values.external.domain) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}
  labels: {{- include "shardroot.labels" $ | nindent 4 }}
  annotations: {{ merge $name $.Values.external.annotations | toJson }}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  loadBalancerSourceRanges: {{ toJson $.Values.external.sourceRanges }}
  selector:
    statefulset.kubernetes.io/pod-name: {{ $pod }}
  ports: {{- include "shardroot.ports" $ | nindent 4 }}
{{- end }}
{{- end }}
