//! A port for health checks, of which some balancers' begin with a PROXY header and others' do not.

use super::{PATIENCE, proxy};
use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};

/// Serves `router` for ever. A header is only skipped, so nothing that it says is believed.
pub async fn serve_health_checks(mut listener: TcpListener, router: Router) {
    loop {
        tokio::spawn(serve(Listener::accept(&mut listener).await.0, router.clone()));
    }
}

async fn serve(mut socket: TcpStream, router: Router) -> anyhow::Result<()> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    // The routes take only GET and HEAD, so the first byte tells a header from a request.
    if matches!(&first, b"\r" | b"P") {
        tokio::time::timeout(PATIENCE, proxy::read_header(&mut socket)).await??;
    }
    Ok(http1::Builder::new().serve_connection(TokioIo::new(socket), TowerToHyperService::new(router)).await?)
}

#[tokio::test]
async fn a_check_is_answered_with_either_header_and_with_none() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_health_checks(listener, crate::monitor::Monitor::default().routes()));
    for header in [&b""[..], b"PROXY UNKNOWN\r\n", b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"] {
        let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(&[header, b"GET /health HTTP/1.0\r\n\r\n"].concat()).await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.0 200"), "{response}");
    }
}
