# Three controllers, and an agent on each node that is labelled timeweave=host.
# docs/deployment.md has the commands that make the secret and apply the topology.
apiVersion: v1
kind: Service
metadata: {name: controllers, namespace: timeweave}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {app: timeweave-controller}
  ports: [{name: api, port: 7400}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: controller, namespace: timeweave}
spec:
  serviceName: controllers
  replicas: 3
  podManagementPolicy: Parallel # the first start waits for all three
  selector:
    matchLabels: {app: timeweave-controller}
  template:
    metadata:
      labels: {app: timeweave-controller}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: timeweave-controller}
      containers:
        - name: controller
          image: timeweave:0.8.0
          args: [controller, --dir=/run/timeweave, --index=$(INDEX), --listen=$(POD_IP), --data=/var/lib/timeweave/store]
          env:
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /v1/ready}
          resources:
            requests: {cpu: "4", memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /run/timeweave, readOnly: true}
            - {name: data, mountPath: /var/lib/timeweave}
      volumes:
        - name: cluster
          secret: {secretName: cluster}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: controllers, namespace: timeweave}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: timeweave-controller}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: agent, namespace: timeweave}
spec:
  selector:
    matchLabels: {app: timeweave-agent}
  # A job only pauses if the next agent starts within 22 s, so pull a new image beforehand.
  minReadySeconds: 10
  template:
    metadata:
      labels: {app: timeweave-agent}
    spec:
      nodeSelector: {timeweave: host}
      tolerations: [{key: nvidia.com/gpu, operator: Exists}]
      hostNetwork: true # it sends from each of the node's own ports
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: agent
          image: timeweave:0.8.0
          args: [agent, --dir=/run/timeweave, --host=$(NODE), --advertise=$(NODE_IP), --cache=/var/lib/timeweave]
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: NODE_IP
              valueFrom:
                fieldRef: {fieldPath: status.hostIP}
          resources: # with none, it would get the least processor time and be the first to be killed
            requests: {cpu: "2", memory: 1Gi} # raise these for ports of over 10 Gb/s
          securityContext: # it stays root only because the kubelet gives its two folders to root
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [NET_ADMIN, NET_RAW]} # only nodes with several ports need these
          volumeMounts:
            - {name: cluster, mountPath: /run/timeweave, readOnly: true}
            - {name: sockets, mountPath: /run/timeweave/agents}
            - {name: cache, mountPath: /var/lib/timeweave}
      volumes:
        - name: cluster
          secret:
            secretName: cluster
            items: # not key.pem, which only controllers need
              - {key: cluster.json, path: cluster.json}
              - {key: secret, path: secret}
              - {key: ca.pem, path: ca.pem}
        - name: sockets
          hostPath: {path: /run/timeweave-agents, type: DirectoryOrCreate}
        - name: cache
          hostPath: {path: /var/cache/timeweave, type: DirectoryOrCreate}
