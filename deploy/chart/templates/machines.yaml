{{- if lt (int .Values.machines) 3 }}
{{- fail "a registry needs at least 3 machines" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shardroot.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int .Values.machines }}
  # No machine is ready until most are up, so they cannot start in turn.
  podManagementPolicy: Parallel
  # Under Parallel a rolling update takes a pod while others are down, and ignores the budget. So deploy/roll.sh evicts them.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: {{- include "shardroot.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "shardroot.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- if .Values.topologyKey }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.topologyKey }}
              labelSelector:
                matchLabels: {{- include "shardroot.labels" . | nindent 18 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # The folder is sent with kubectl exec, since a sealer's is too large for a Secret. The last pause lets that end.
        - name: folder
          {{- include "shardroot.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - |
              trap 'exit 1' TERM
              has_folder() { ls machine/*/process.json >/dev/null 2>&1; }
              has_folder && exit
              echo "waiting for this machine's folder, or for a join: see docs/kubernetes.md"
              until has_folder; do sleep 1; done
              sleep 2
      containers:
        - name: shardroot
          {{- include "shardroot.container" . | nindent 10 }}
          command: {{ concat (list "shardroot" "serve" "/var/lib/shardroot/machine") .Values.flags | toJson }}
          ports:
            - {name: reads, containerPort: 7400}
            - {name: writes, containerPort: 7401}
            - {name: node, containerPort: 7402}
            - {name: sealer-metrics, containerPort: 7403}
            - {name: sealer, containerPort: 7404}
          # This holds evictions back until the next machine can safely go. A repair may take days, so it never gives up.
          startupProbe:
            exec:
              command: [shardroot, ready, /var/lib/shardroot/machine, --timeout=30s]
            timeoutSeconds: 60
            periodSeconds: 5
            failureThreshold: 1000000
          # With the header, a pod whose sealer is down or whose disk is full uses up the disruption budget.
          readinessProbe:
            httpGet:
              path: /readyz
              port: reads
              httpHeaders: [{name: Shardroot-Whole-Machine, value: "1"}]
            timeoutSeconds: 3
            periodSeconds: 5
          livenessProbe:
            httpGet: {path: /livez, port: reads}
            timeoutSeconds: 10
            periodSeconds: 20
            failureThreshold: 6
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.volume.size }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shardroot.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "shardroot.labels" . | nindent 6 }}
