{{- define "shardroot.labels" -}}
app.kubernetes.io/name: shardroot
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "shardroot.container" -}}
image: {{ .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
workingDir: /var/lib/shardroot
volumeMounts:
  - {name: data, mountPath: /var/lib/shardroot}
resources: {{ toJson .Values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "shardroot.ports" -}}
- {name: reads, port: 7400, targetPort: reads}
- {name: writes, port: 7401, targetPort: writes}
- {name: node, port: 7402, targetPort: node}
- {name: sealer-metrics, port: 7403, targetPort: sealer-metrics}
- {name: sealer, port: 7404, targetPort: sealer}
{{- end }}
