//! Who may read a gateway's metrics at the port on which it takes players.

use crate::access::Access;
use crate::monitor::Monitor;
use crate::sockets::is_loopback;
use axum::Router;
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;

const REFUSAL: &str = "players can reach this port, so read /metrics at the gateway's --metrics address, or send the admin \
                       token as `Authorization: Bearer TOKEN`\n";

/// A loopback peer proves nothing, since it may be a proxy. So the metrics need the admin token unless the gateway
/// `is_local`: its settings do not let other machines reach it.
pub fn routes(monitor: &Monitor, access: &Access, is_local: bool) -> Router {
    let (metrics, access) = (monitor.clone(), access.clone());
    let metrics = async move |headers: HeaderMap| {
        let may_read = is_local && !is_forwarded(&headers) || access.is_admin(&headers);
        may_read.then(|| metrics.text()).ok_or((StatusCode::FORBIDDEN, REFUSAL))
    };
    monitor.health_routes().route("/metrics", get(metrics))
}

/// Whether a request shows the work of a proxy of which the gateway has not been told.
fn is_forwarded(headers: &HeaderMap) -> bool {
    let is_own = |host: &[u8]| Authority::try_from(host).is_ok_and(|it| is_loopback(it.host()));
    let is_proxys = |name: &str| name.contains("forwarded") || ["via", "x-real-ip"].contains(&name);
    headers.keys().any(|name| is_proxys(name.as_str()))
        || headers.get(HOST).is_some_and(|host| !is_own(host.as_bytes()))
}
