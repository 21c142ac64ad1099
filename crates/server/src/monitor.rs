//! `/metrics` for Prometheus, `/health` and `/ready`, for nodes and gateways alike.
//!
//! They may be answered on any thread. A process's loop calls `set_ready` several times a second, and a process
//! whose loop has stopped doing so is neither healthy nor ready.

use anyhow::Context;
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use prometheus::core::Collector;
use prometheus::{Gauge, GaugeVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder, proto};
use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use zonedb_model::Spans;

const STUCK_AFTER: Duration = Duration::from_secs(5);

/// Clones share their figures.
#[derive(Clone, Default)]
pub struct Monitor {
    registry: Registry,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// `None` until it is first said.
    readiness: Option<Result<(), &'static str>>,
    readiness_said_at: Option<Instant>,
    metrics_read_at: Option<Instant>,
    counters: HashMap<String, IntCounter>,
    labelled_counters: HashMap<&'static str, IntCounterVec>,
    gauges: HashMap<&'static str, Gauge>,
    labelled_gauges: HashMap<&'static str, GaugeVec>,
    histograms: BTreeMap<&'static str, (&'static str, Spans)>,
    on_demand: BTreeMap<&'static str, Arc<dyn Fn() -> Vec<proto::MetricFamily> + Send + Sync>>,
}

impl Monitor {
    /// `Err` says why the process should not be given work, or its neighbour restarted.
    pub fn set_ready(&self, readiness: Result<(), &'static str>) {
        let mut state = self.state();
        (state.readiness, state.readiness_said_at) = (Some(readiness), Some(Instant::now()));
    }

    /// Publishes a total that a core keeps. `zonedb_` is put before every name.
    pub fn counter(&self, name: &str, help: &str, total: u64) {
        let mut state = self.state();
        let new = || self.register(IntCounter::new(format!("zonedb_{name}"), help));
        let counter = state.counters.entry(name.to_owned()).or_insert_with(new);
        counter.inc_by(total.saturating_sub(counter.get()));
    }

    /// Publishes the totals of a counter that has labels. Each series has a value for each of `labels`.
    pub fn labelled_counters<const N: usize>(
        &self,
        name: &'static str,
        help: &str,
        labels: [&str; N],
        series: impl Iterator<Item = ([String; N], u64)>,
    ) {
        let mut state = self.state();
        let new = || self.register(IntCounterVec::new(Opts::new(format!("zonedb_{name}"), help), &labels));
        let counters = state.labelled_counters.entry(name).or_insert_with(new);
        for (values, total) in series {
            let counter = counters.with_label_values(&values.each_ref().map(String::as_str));
            counter.inc_by(total.saturating_sub(counter.get()));
        }
    }

    pub fn gauge(&self, name: &'static str, help: &str, value: f64) {
        let new = || self.register(Gauge::new(format!("zonedb_{name}"), help));
        self.state().gauges.entry(name).or_insert_with(new).set(value);
    }

    /// Stops serving a gauge whose value is no longer known.
    pub fn forget_gauge(&self, name: &'static str) {
        if let Some(gauge) = self.state().gauges.remove(name) {
            self.registry.unregister(Box::new(gauge)).expect("it was registered");
        }
    }

    /// Replaces all the series of a gauge that has labels. Each series has a value for each of `labels`.
    pub fn labelled_gauges<const N: usize>(
        &self,
        name: &'static str,
        help: &str,
        labels: [&str; N],
        series: impl Iterator<Item = ([String; N], f64)>,
    ) {
        let mut state = self.state();
        let new = || self.register(GaugeVec::new(Opts::new(format!("zonedb_{name}"), help), &labels));
        let gauges = state.labelled_gauges.entry(name).or_insert_with(new);
        gauges.reset();
        for (values, value) in series {
            gauges.with_label_values(&values.each_ref().map(String::as_str)).set(value);
        }
    }

    /// Publishes a histogram, in seconds.
    pub fn spans(&self, name: &'static str, help: &'static str, spans: &Spans) {
        self.state().histograms.insert(name, (help, *spans));
    }

    /// Publishes the metrics that `make` gives each time that they are read, in place of the last with this key.
    pub fn on_demand(
        &self,
        key: &'static str,
        make: impl Fn() -> Vec<proto::MetricFamily> + Send + Sync + 'static,
    ) {
        self.state().on_demand.insert(key, Arc::new(make));
    }

    /// For a port that only operators reach.
    pub fn routes(&self) -> Router {
        let metrics = self.clone();
        self.health_routes().route("/metrics", get(async move || metrics.text()))
    }

    /// Serves those at the address of `--metrics`.
    pub async fn listen(&self, address: SocketAddr) -> anyhow::Result<()> {
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}, for --metrics"))?;
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        tokio::spawn(crate::sockets::serve_health_checks(listener, self.routes()));
        Ok(())
    }

    pub fn health_routes(&self) -> Router {
        let (ready, health) = (self.clone(), self.clone());
        Router::new()
            .route("/health", get(async move || answer(health.health(), "alive")))
            .route("/ready", get(async move || ready.readiness()))
    }

    pub fn readiness(&self) -> (StatusCode, String) {
        answer(self.health().and(self.state().readiness.unwrap_or(Err("starting"))), "ready")
    }

    fn health(&self) -> Result<(), &'static str> {
        let is_stuck = self.state().readiness_said_at.is_some_and(|at| at.elapsed() > STUCK_AFTER);
        if is_stuck { Err("stuck") } else { Ok(()) }
    }

    pub fn was_read_within(&self, span: Duration) -> bool {
        self.state().metrics_read_at.is_some_and(|at| at.elapsed() < span)
    }

    pub fn text(&self) -> String {
        // The lock keeps a gauge with labels from being read while its series are replaced.
        let mut state = self.state();
        state.metrics_read_at = Some(Instant::now());
        let mut families = self.registry.gather();
        families.extend(state.histograms.iter().map(|(name, (help, spans))| family(name, help, spans)));
        let on_demand = Vec::from_iter(state.on_demand.values().cloned());
        drop(state);
        // The encoder refuses a metric that has no series.
        families.extend(on_demand.iter().flat_map(|make| make()).filter(|it| !it.get_metric().is_empty()));
        TextEncoder::new().encode_to_string(&families).expect("metrics can be written to memory")
    }

    fn register<C: Collector + Clone + 'static>(&self, metric: prometheus::Result<C>) -> C {
        let metric = metric.expect("a metric has a valid name");
        self.registry.register(Box::new(metric.clone())).expect("a metric is registered once");
        metric
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

fn answer(state: Result<(), &str>, well: &str) -> (StatusCode, String) {
    match state {
        Ok(()) => (StatusCode::OK, format!("{well}\n")),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n")),
    }
}

fn family(name: &str, help: &str, spans: &Spans) -> proto::MetricFamily {
    let mut total = 0;
    let bucket = |(bound, count): (Duration, u64)| {
        let mut bucket = proto::Bucket::default();
        total += count;
        bucket.set_upper_bound(bound.as_micros() as f64 / 1e6);
        bucket.set_cumulative_count(total);
        bucket
    };
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(spans.buckets().map(bucket).collect());
    histogram.set_sample_count(spans.count());
    histogram.set_sample_sum(spans.sum().as_secs_f64());
    let mut metric = proto::Metric::default();
    metric.set_histogram(histogram);
    let mut family = proto::MetricFamily::default();
    family.set_name(format!("zonedb_{name}"));
    family.set_help(help.to_owned());
    family.set_field_type(proto::MetricType::HISTOGRAM);
    family.set_metric(std::iter::once(metric).collect());
    family
}
