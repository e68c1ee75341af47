#!/bin/bash
# Runs docs/deployment.md's Kubernetes recipe on a real control plane and three real kubelets, in
# private namespaces with no way out. It changes none of the machine's cgroups or sysctls.
# It is not part of `./run test`, since it needs root and an image. In a checkout:
#
#   buildah bud --isolation chroot -f examples/deploy/Containerfile -t timeweave:0.8.0 .
#   buildah push timeweave:0.8.0 docker-archive:image.tar:docker.io/library/timeweave:0.8.0
#   bash tests/deploy/real_kubernetes.sh image.tar
#
# On the PATH: timeweave, etcd, gcc; Debian's containerd, runc and containernetworking-plugins;
# conda-forge's kubernetes-server, kubernetes-node, kubernetes-client and coredns.
set -euo pipefail
if [ $$ != 1 ] && [ "$1" != node ]; then
  export K=$(mktemp -d) IMAGE=$(realpath "$1") SELF=$(realpath "$0") CHECKOUT=$PWD
  trap 'rm -rf "$K"' EXIT
  unshare -mnpuf --mount-proc --kill-child bash "$SELF" cluster
  exit
fi
cd "$K"
export KUBECONFIG=$K/kubeconfig

if [ "$1" = node ]; then
  i=$2 N=$K/n$2
  mkdir -p "$N"/{lib,log,cache,cni,pv} && hostname "gpu$i.lab" && mount -t tmpfs tmpfs /run
  for d in lib log cache; do mount --bind "$N/$d" /var/$d; done
  mount --make-rshared / && echo 1 >/proc/sys/net/ipv4/ip_forward
  echo '{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "isGateway": true,
    "ipam": {"type": "host-local", "subnet": "10.244.'$i'.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}' >"$N/cni/p.conflist"
  cat >"$N/c.toml" <<F
version = 2
plugins."io.containerd.internal.v1.opt".path = "$N/opt"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "docker.io/library/pause:1"
disable_cgroup = true
disable_apparmor = true
restrict_oom_score_adj = true
cni = {bin_dir = "/usr/lib/cni", conf_dir = "$N/cni"}
containerd.runtimes.runc = {runtime_type = "io.containerd.runc.v2", options = {BinaryName = "$K/runc"}}
F
  echo "{apiVersion: kubelet.config.k8s.io/v1beta1, kind: KubeletConfiguration, cgroupsPerQOS: false,
    enforceNodeAllocatable: [], failSwapOn: false, protectKernelDefaults: true, oomScoreAdj: 0,
    maxOpenFiles: $(ulimit -Hn), makeIPTablesUtilChains: false, clusterDNS: [10.66.0.1], clusterDomain: cluster.local,
    resolvConf: '', volumePluginDir: $N/flex, imageGCHighThresholdPercent: 100, evictionHard: {memory.available: 100Mi},
    authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}, authorization: {mode: AlwaysAllow}}" | sed '1s/^/---\n/' >"$N/k.yaml"
  containerd -c "$N/c.toml" &
  sleep 2 && for t in "$IMAGE" pause.tar; do ctr -n k8s.io images import "$t"; done
  exec kubelet --config "$N/k.yaml" --kubeconfig kubeconfig --node-ip "10.66.0.1$i"
fi

mount -t tmpfs tmpfs /run
for m in $(awk '$3 ~ /^cgroup/ {print $2}' /proc/mounts); do mount -o remount,bind,ro "$m"; done
for kv in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
  kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do # what a kubelet would set
  f=$(mktemp -p .) && echo "${kv#*=}" >"$f" && mount --bind "$f" "/proc/sys/${kv%=*}"
done
printf '#!/bin/sh\nexec %s --rootless=true "$@"\n' "$(command -v runc)" >runc && chmod +x runc
mkdir root && echo 'int pause(void); int main() { for (;;) pause(); }' | gcc -static -xc - -o root/pause && tar -cf l.tar -C root .
echo '{"architecture": "'$(dpkg --print-architecture)'", "os": "linux", "config": {"Entrypoint": ["/pause"]},
  "rootfs": {"type": "layers", "diff_ids": ["sha256:'$(sha256sum l.tar | cut -c-64)'"]}}' >c.json
echo '[{"Config": "c.json", "RepoTags": ["pause:1"], "Layers": ["l.tar"]}]' >manifest.json && tar -cf pause.tar manifest.json c.json l.tar
ip link set lo up && ip link add br0 up type bridge && ip addr add 10.66.0.1/24 dev br0
openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out crt -subj /CN=api -addext subjectAltName=IP:10.66.0.1 2>/dev/null
token=$(openssl rand -hex 16) && echo "$token,admin,1,system:masters" >tokens
kubectl config set-cluster k --server=https://10.66.0.1:6443 --certificate-authority=crt
kubectl config set-credentials k --token="$token" && kubectl config set-context k --cluster=k --user=k
kubectl config use-context k
etcd --data-dir etcd &>etcd.log &
kube-apiserver --etcd-servers=http://127.0.0.1:2379 --advertise-address=10.66.0.1 --tls-cert-file=crt --tls-private-key-file=key \
  --token-auth-file=tokens --authorization-mode=RBAC --service-account-key-file=key --service-account-signing-key-file=key \
  --service-account-issuer=k --kubelet-preferred-address-types=InternalIP --service-cluster-ip-range=10.96.0.0/16 &>api.log &
timeout 90 sh -c 'until kubectl get --raw /readyz >/dev/null 2>&1; do sleep 1; done'
kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0 --flex-volume-plugin-dir=flex &>manager.log &
kube-scheduler --kubeconfig=kubeconfig --leader-elect=false --secure-port=0 &>scheduler.log &
printf '.:53 {\n kubernetes cluster.local {\n  kubeconfig %s k\n }\n}\n' "$KUBECONFIG" >Corefile && coredns &>dns.log &
for i in 1 2 3; do
  ip netns add n$i && ip link add v$i up master br0 type veth peer eth0 netns n$i
  ip -n n$i addr add 10.66.0.1$i/24 dev eth0 && ip -n n$i link set eth0 up && ip -n n$i link set lo up
  ip link add w$i up master br0 type veth peer eth1 netns n$i # a second port, in the same subnet
  ip -n n$i addr add 10.66.0.2$i/24 dev eth1 && ip -n n$i link set eth1 up
  ip netns exec n$i sysctl -q net.ipv4.conf.all.arp_filter=1
  ip route add 10.244.$i.0/24 via 10.66.0.1$i
  for j in 1 2 3; do [ $i = $j ] || ip -n n$i route add 10.244.$j.0/24 via 10.66.0.1$j; done
  nsenter --net=/run/netns/n$i unshare -mu bash "$SELF" node $i &>node$i.log &
  echo "---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: pv$i}, spec: {capacity: {storage: 20Gi}, accessModes: [ReadWriteOnce],
  local: {path: $K/n$i/pv}, nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions:
  [{key: kubernetes.io/hostname, operator: In, values: [gpu$i.lab]}]}]}}}}" | kubectl apply -f -
done
timeout 180 sh -c 'until [ "$(kubectl get nodes 2>&1 | grep -cw Ready)" = 3 ]; do sleep 1; done' || { tail node1.log; exit 1; }

# A cloud labels its nodes so. All that follows is read from the manual.
kubectl label nodes --all topology.kubernetes.io/zone=a
kubectl label nodes --overwrite gpu1.lab topology.kubernetes.io/zone=b
ln -s "$CHECKOUT/examples" examples
manual() { eval "$(sed -n "/^\`\`\`sh title=\"On Kubernetes: $1/,/^\`\`\`\$/{//!p}" "$CHECKOUT/docs/deployment.md")"; }
ours() { kubectl --namespace=timeweave "$@"; }
job_ran() {
  ours wait --for=condition=complete job/hello --timeout=120s || { ours logs -l app=hello; exit 1; }
  [ "$(ours logs -l app=hello | grep -c 'gathered \[0 1\]')" = 2 ]
}
manual "start the service"
manual "describe the network"
job_ran
echo "The job ran."

# Again, with both ports in the topology, and enough random bytes to tell that both carry them.
python3 - >topology.json <<'F'
import json
hosts = [{"name": f"gpu{i}.lab"} for i in (1, 2)]
links = [{"from": f"gpu{i}.lab", "to": "leaf", "gbps": 0.2, "from_address": f"10.66.0.{port}{i}"}
         for i in (1, 2) for port in (1, 2)]
print(json.dumps({"hosts": hosts, "switches": [{"name": "leaf"}], "links": links, "routing": "ecmp"}))
F
ours exec -i controller-0 -- timeweave topology apply - --dir /run/timeweave <topology.json
ours delete job hello --cascade=foreground
sent() { ip netns exec "$1" cat "/sys/class/net/$2/statistics/tx_bytes"; }
declare -A before
for node in n1 n2; do for port in eth0 eth1; do
  tc -n $node qdisc add dev $port root tbf rate 200mbit burst 128k limit 1m # or one could carry it all
  before[$node$port]=$(sent $node $port)
done; done
sed 's/^\( *\)print(.*/\1for _ in range(10): group.all_gather(np.empty(16 << 20, "u1"), np.random.randint(256, size=8 << 20, dtype="u1"))\n&/' \
  examples/deploy/kubernetes-job.yaml | kubectl apply -f -
job_ran
for node in n1 n2; do for port in eth0 eth1; do
  mib=$((($(sent $node $port) - ${before[$node$port]}) >> 20))
  echo "$port of $node sent $mib MiB of 80"
  ((mib > 20))
done; done
echo "Both ports carried the job."
