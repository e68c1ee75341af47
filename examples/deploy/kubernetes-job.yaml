# A launch of two ranks, one on each node. Put your own image and program in place of these.
apiVersion: batch/v1
kind: Job
metadata: {name: hello, namespace: timeweave}
spec:
  completionMode: Indexed
  completions: 2
  parallelism: 2
  backoffLimit: 0
  template:
    metadata:
      labels: {app: hello}
    spec:
      restartPolicy: Never
      nodeSelector: {timeweave: host}
      tolerations: [{key: nvidia.com/gpu, operator: Exists}]
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: hello}
      containers:
        - name: rank
          image: timeweave:0.8.0
          command:
            - python
            - -c
            - |
              import numpy as np, timeweave
              with timeweave.connect(arrival_timeout_s=300) as group:
                  ranks = np.empty(group.size, int)
                  group.all_gather(ranks, np.array([group.rank]))
                  print(f"gathered {ranks}")
          env:
            - {name: TIMEWEAVE_DIR, value: /run/timeweave}
            - {name: TIMEWEAVE_JOB, value: hello}
            - {name: TIMEWEAVE_SIZE, value: "2"}
            - name: TIMEWEAVE_RANKS
              valueFrom:
                fieldRef: {fieldPath: "metadata.annotations['batch.kubernetes.io/job-completion-index']"}
            - name: TIMEWEAVE_LAUNCH_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/controller-uid']"}
            - name: TIMEWEAVE_HOST
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          volumeMounts:
            - {name: grant, mountPath: /run/timeweave, readOnly: true}
            - {name: sockets, mountPath: /run/timeweave/agents}
      volumes:
        - name: grant
          secret: {secretName: grant}
        - name: sockets
          hostPath: {path: /run/timeweave-agents, type: Directory}
