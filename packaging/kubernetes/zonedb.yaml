# A small zonedb cluster. docs/operating/kubernetes.md says how to start and change it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: zonedb
data:
  ZONEDB_JOIN: zonedb-node-0.zonedb-node:7500,zonedb-node-1.zonedb-node:7500,zonedb-node-2.zonedb-node:7500
  ZONEDB_GATEWAYS: zonedb-gateway:7410
  ZONEDB_SECRETS_FILE: /etc/zonedb/secrets.toml
  ZONEDB_LOG_JSON: "true"
---
apiVersion: v1
kind: Service
metadata:
  name: zonedb-node
spec:
  clusterIP: None
  # A node becomes ready only once it has reached others by these names.
  publishNotReadyAddresses: true
  selector: { app: zonedb-node }
  ports:
    - { name: cluster, port: 7500 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: zonedb-node
spec:
  serviceName: zonedb-node
  replicas: 4
  # No node is ready alone, so in the default order the second would never start.
  podManagementPolicy: Parallel
  # A node is ready before its replicas have caught up, so only `zonedb status --check` says when the next may restart.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: zonedb-node }
  template:
    metadata:
      labels: { app: zonedb-node }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 3600
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      # Each pod counts as a machine, so two must never share a host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: zonedb-node }
      containers:
        - name: node
          image: zonedb:0.6.0
          args:
            - node
            - --listen=$(POD_IP):7500
            - --advertise=$(POD_NAME).zonedb-node:7500
            - --http=$(POD_IP):17500
            - --machine=$(POD_NAME)
            - --data=/var/lib/zonedb/data
          envFrom:
            - configMapRef: { name: zonedb }
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: cluster, containerPort: 7500 }
            - { name: http, containerPort: 17500 }
          readinessProbe: { httpGet: { path: /ready, port: http }, periodSeconds: 1 }
          # It has no liveness probe. A damaged node may hold the only copy of some rows, and must not be killed while it rewrites them.
          resources:
            requests: { cpu: "1", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/zonedb, readOnly: true }
            - { name: data, mountPath: /var/lib/zonedb }
      volumes:
        - name: secrets
          secret: { secretName: zonedb }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: zonedb-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: zonedb-node }
---
apiVersion: v1
kind: Service
metadata:
  name: zonedb-gateway
spec:
  clusterIP: None
  selector: { app: zonedb-gateway }
  ports:
    - { name: edges, port: 7410 }
    - { name: http, port: 7400 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: zonedb-gateway
spec:
  replicas: 2
  # Edges use only gateways that are ready, so a new one gets its share of the players in the half minute after that.
  minReadySeconds: 60
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: zonedb-gateway }
  template:
    metadata:
      labels: { app: zonedb-gateway }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: zonedb-gateway }
      containers:
        - name: gateway
          image: zonedb:0.6.0
          args:
            - gateway
            - --listen=$(POD_IP):7400
            - --edge-listen=$(POD_IP):7410
            - --metrics=$(POD_IP):7401
            - --threads=2
          envFrom:
            - configMapRef: { name: zonedb }
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          ports:
            - { name: edges, containerPort: 7410 }
            - { name: http, containerPort: 7400 }
            - { name: metrics, containerPort: 7401 }
          readinessProbe: { httpGet: { path: /ready, port: http }, periodSeconds: 1 }
          livenessProbe: { httpGet: { path: /health, port: http }, periodSeconds: 5, failureThreshold: 6 }
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/zonedb, readOnly: true }
      volumes:
        - name: secrets
          secret: { secretName: zonedb }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: zonedb-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: zonedb-gateway }
---
apiVersion: v1
kind: Service
metadata:
  name: zonedb-edge
spec:
  selector: { app: zonedb-edge }
  ports:
    - { name: players, port: 7420 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: zonedb-edge
spec:
  replicas: 2
  selector:
    matchLabels: { app: zonedb-edge }
  template:
    metadata:
      labels: { app: zonedb-edge }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: zonedb-edge }
      containers:
        - name: edge
          image: zonedb:0.6.0
          args:
            - edge
            - --listen=$(POD_IP):7420
            - --metrics=$(POD_IP):7421
            - --threads=2
          envFrom:
            - configMapRef: { name: zonedb }
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          ports:
            - { name: players, containerPort: 7420 }
            - { name: http, containerPort: 7421 }
          readinessProbe: { httpGet: { path: /ready, port: http }, periodSeconds: 1 }
          livenessProbe: { httpGet: { path: /health, port: http }, periodSeconds: 5, failureThreshold: 6 }
          resources:
            requests: { cpu: "2", memory: 512Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/zonedb, readOnly: true }
      volumes:
        - name: secrets
          secret: { secretName: zonedb-edge }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: zonedb-edge
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: zonedb-edge }
