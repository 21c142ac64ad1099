//! Files for browsers, from the binary or from a game's folder.

use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use include_dir::Dir;
use std::path::{Path, PathBuf};
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

const CHUNK_BYTES: usize = 32 << 10;

pub const NOT_FOUND: (StatusCode, &str) = (StatusCode::NOT_FOUND, "there is no such file\n");

pub fn embedded(folder: &'static Dir, name: &str) -> Response {
    let script = || Some(stripped(name, folder.get_file(typescript_for(name)?)?.contents_utf8()?));
    let plain = || Some(respond(name, folder.get_file(name)?.contents()));
    plain().or_else(script).unwrap_or_else(|| NOT_FOUND.into_response())
}

/// Nothing hidden is served, and nothing above the folder.
pub async fn from_disk(folder: Option<PathBuf>, name: &str) -> Option<Response> {
    let folder = folder.filter(|_| name.split('/').all(|part| !part.is_empty() && !part.starts_with('.')))?;
    if let Some(response) = streamed(&folder.join(name), name).await {
        return Some(response);
    }
    Some(stripped(name, &tokio::fs::read_to_string(folder.join(typescript_for(name)?)).await.ok()?))
}

/// The file is read only as fast as the client takes it, so a request holds the same memory whatever its size.
async fn streamed(path: &Path, name: &str) -> Option<Response> {
    let file = tokio::fs::File::open(path).await.ok()?;
    let length = file.metadata().await.ok().filter(|metadata| metadata.is_file())?.len();
    let mut response =
        respond(name, Body::from_stream(ReaderStream::with_capacity(file.take(length), CHUNK_BYTES)));
    response.headers_mut().insert(CONTENT_LENGTH, length.into());
    Some(response)
}

fn typescript_for(name: &str) -> Option<String> {
    Some(format!("{}.ts", name.strip_suffix(".js")?))
}

/// A file with a mistake becomes a script that throws it, so that it shows where its author is looking.
fn stripped(name: &str, typescript: &str) -> Response {
    let throw = |mistake: String| format!("throw new SyntaxError({});", serde_json::Value::from(mistake));
    let source_name = typescript_for(name).unwrap_or_default();
    respond(name, zonedb_script::to_javascript(&source_name, typescript).unwrap_or_else(throw))
}

fn respond(name: &str, body: impl Into<Body>) -> Response {
    let kind = mime_guess::from_path(name).first_or_octet_stream();
    let headers =
        [(CONTENT_TYPE, kind.as_ref()), (CACHE_CONTROL, "no-cache"), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
    (headers, body.into()).into_response()
}
