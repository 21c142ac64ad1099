"""Validates a release's manifests, and runs their containers as processes, each on an address of its own.

Usage: pods.py RELEASE_FOLDER [PREFIX]

Each address is PREFIX and a number. It needs `unshare` and user namespaces, since each family of addresses gets a private network.
"""

import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import kubernetes_validate
import yaml

RELEASE = Path(sys.argv[1])
GAME = Path(__file__).resolve().parents[2] / "games/driftmere"
# Private and shared IPv4, and local and global IPv6.
PREFIXES = ["10.244.0.", "100.64.0.", "fd00:10:244::", "2001:db8::"]
EDGE_SECRET = f"edge-secret = '{'e' * 32}'\n"
SECRETS = {
    "zonedb-edge": EDGE_SECRET,
    "zonedb": f"{EDGE_SECRET}secret = '{'s' * 32}'\nadmin-token = '{'a' * 32}'\n",
}
OBJECTS = list(yaml.safe_load_all((RELEASE / "kubernetes/zonedb.yaml").read_text()))
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def find(kind, name):
    return next(
        it for it in OBJECTS if (it["kind"], it["metadata"]["name"]) == (kind, name)
    )


def wait_until(what, check):
    deadline = time.monotonic() + 180
    while not check():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)


class Pod:
    def __init__(self, owner, number, folder):
        self.name, self.address = (
            f"{owner['metadata']['name']}-{number}",
            sys.argv[2] + str(len(PODS) + 1),
        )
        self.host, flags = (
            (f"[{self.address}]", ["nodad"])
            if ":" in self.address
            else (self.address, [])
        )
        subprocess.run(
            ["ip", "address", "add", self.address, "dev", "lo", *flags], check=True
        )
        self.owner, self.spec, self.process = (
            owner,
            owner["spec"]["template"]["spec"],
            None,
        )
        [self.container], self.folder = self.spec["containers"], folder / self.name
        for mount in self.container["volumeMounts"]:
            (self.folder / mount["mountPath"][1:]).mkdir(parents=True)
        [volume] = self.spec["volumes"]
        (self.folder / "etc/zonedb/secrets.toml").write_text(
            SECRETS[volume["secret"]["secretName"]]
        )

    def localize(self, text):
        """Replaces the pod's mounts and the cluster's DNS names."""
        for mount in self.container["volumeMounts"]:
            text = text.replace(
                mount["mountPath"], str(self.folder) + mount["mountPath"]
            )
        for pod in PODS:
            service = pod.owner["spec"].get("serviceName")
            if service and find("Service", service)["spec"].get(
                "publishNotReadyAddresses"
            ):
                text = text.replace(f"{pod.name}.{service}:", pod.host + ":")
        return text.replace(
            "zonedb-gateway:",
            next(it for it in PODS if it.name == "zonedb-gateway-0").host + ":",
        )

    def command(self, words):
        fields = {"status.podIP": self.address, "metadata.name": self.name}
        env = {
            it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
            for it in self.container["env"]
        }
        for source in self.container["envFrom"]:
            env |= find("ConfigMap", source["configMapRef"]["name"])["data"]
        words = [
            self.localize(re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], word))
            for word in words
        ]
        return {
            "args": [RELEASE / "zonedb", *words],
            "env": {name: self.localize(it) for name, it in env.items()},
        }

    def run(self, *words):
        return subprocess.run(
            **self.command(words),
            capture_output=True,
            text=True,
            timeout=120,
            check=False,
        )

    def start(self):
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                **self.command(self.container["args"]), stdout=log, stderr=log
            )

    def passes(self, kind):
        assert self.process.poll() is None, (self.folder / "log").read_text()
        probe = self.container[kind]["httpGet"]
        port = next(
            it["containerPort"]
            for it in self.container["ports"]
            if it["name"] == probe["port"]
        )
        try:
            return (
                HTTP.open(f"http://{self.host}:{port}{probe['path']}", timeout=5).status
                == 200
            )
        except OSError:
            return False


def start_all():
    for pod in PODS:
        pod.start()
        if "livenessProbe" in pod.container:
            wait_until(
                f"{pod.name} is alive", lambda pod=pod: pod.passes("livenessProbe")
            )
        if (
            pod.owner["kind"] == "StatefulSet"
            and pod.owner["spec"].get("podManagementPolicy") != "Parallel"
        ):
            wait_until(
                f"{pod.name} is ready, so that the next may start",
                lambda pod=pod: pod.passes("readinessProbe"),
            )


def play():
    wait_until(
        "all pods are ready", lambda: all(pod.passes("readinessProbe") for pod in PODS)
    )
    wait_until(
        "the cluster is healthy",
        lambda: PODS[0].run("status", "--check").returncode == 0,
    )
    answer = PODS[-1].run("call", "join", "--url", f"ws://{PODS[-1].host}:7420")
    assert "committed" in answer.stdout, answer
    assert not any(
        "environment variable" in (pod.folder / "log").read_text() for pod in PODS
    )


if len(sys.argv) == 2:
    for manifest in OBJECTS:
        kubernetes_validate.validate(
            manifest, kubernetes_validate.utils.latest_version(), strict=True
        )
    for prefix in PREFIXES:
        subprocess.run(
            ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, prefix],
            check=True,
        )
    sys.exit()

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
PODS = []
with tempfile.TemporaryDirectory() as work:
    for owner in (it for it in OBJECTS if it["kind"] in ("StatefulSet", "Deployment")):
        for number in range(owner["spec"]["replicas"]):
            PODS.append(Pod(owner, number, Path(work)))
    try:
        start_all()
        manual = (RELEASE / "docs/operating/kubernetes.md").read_text()
        for words in [
            re.search(r"-- zonedb (found .*)", manual)[1].split(),
            ["publish", str(GAME)],
        ]:
            outcome = PODS[0].run(*words)
            assert outcome.returncode == 0, outcome
        play()
        for pod in PODS:
            pod.process.terminate()
        for pod in PODS:
            assert pod.process.wait(pod.spec["terminationGracePeriodSeconds"]) == 0, (
                pod.name
            )
        start_all()
        play()
    finally:
        for process in filter(None, (pod.process for pod in PODS)):
            process.kill()
            process.wait()
