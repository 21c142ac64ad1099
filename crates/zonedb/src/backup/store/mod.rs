//! A backup's store in a folder or in S3, by the `object_store` crate.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Certificate, ClientConfigKey, ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use zonedb_backup::{Error, Result, Store};
use zonedb_format::backup::BackupStatus;
use zonedb_format::backup::objects::{CLUSTER, HOST};

/// How many objects are read and decoded at once.
const READERS: usize = 16;
/// A request is tried only a few times, so that operators soon hear of a store that is down.
const RETRIES: usize = 3;
/// How long a request to S3 may take apart from its body, unless `AWS_TIMEOUT` says otherwise.
const TIMEOUT: Duration = Duration::from_secs(30);
/// The last attempt at an upload may take a second longer for each so many bytes. Nine uploads can share the link.
const SLOWEST_BYTES_A_SECOND: f64 = 16384.0;
/// A smaller upload says little of the link's speed.
const MEASURED_BYTES_MIN: usize = 1 << 20;

/// The store's sockets have threads of their own, so that any thread can wait for them.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("a runtime can be started")
});

struct Objects {
    store: Box<dyn ObjectStore>,
    kind: Kind,
}

enum Kind {
    Folder(PathBuf),
    S3 {
        timeout: Duration,
        /// What the last large upload took, in seconds a byte.
        pace: Mutex<f64>,
    },
}

/// Opens the store at a folder or an `s3://` URL. It makes no request yet. A folder must exist unless `may_create`.
pub fn open(location: &str, may_create: bool) -> anyhow::Result<Arc<dyn Store>> {
    Ok(Arc::new(match location.split_once("://") {
        Some(("s3", path)) => {
            let timeout =
                std::env::var("AWS_TIMEOUT").map_or(Ok(TIMEOUT), |it| humantime::parse_duration(&it));
            let timeout = timeout.context("write AWS_TIMEOUT like 30s or 5m")?;
            s3_from_environment()
                .and_then(|builder| Objects::in_s3(builder, path, timeout))
                .with_context(|| format!("cannot use {location}"))?
        }
        Some((scheme, _)) => bail!("{scheme}:// is not supported: give a folder, or s3://BUCKET/PREFIX"),
        None => {
            // The library gives its files and folders the modes that this allows.
            nix::sys::stat::umask(nix::sys::stat::Mode::S_IRWXG | nix::sys::stat::Mode::S_IRWXO);
            if may_create {
                std::fs::create_dir_all(location)
                    .with_context(|| format!("cannot make the folder {location}"))?;
            }
            Objects::in_folder(location.into())?
        }
    }))
}

/// The settings of the `AWS_` variables. The built-in authorities are trusted beside the system's, which a container may lack.
fn s3_from_environment() -> object_store::Result<AmazonS3Builder> {
    let mut options = ClientOptions::new();
    for root in webpki_root_certs::TLS_SERVER_ROOT_CERTS {
        options = options.with_root_certificate(Certificate::from_der(root)?);
    }
    // The library's own reading of the variables cannot be combined with these options.
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|it| it.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    let builder = AmazonS3Builder::new().with_client_options(options);
    Ok(settings.fold(builder, |builder, (key, value)| builder.with_config(key, value)))
}

impl Objects {
    fn in_s3(builder: AmazonS3Builder, path: &str, timeout: Duration) -> object_store::Result<Self> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        _ = Arc::unwrap_or_clone(zonedb_server::sockets::crypto_provider()).install_default();
        let s3 = builder
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() })
            // Some stores lack the request that deletes many objects, and none lacks the one that deletes one.
            .with_disable_bulk_delete(true)
            // The library has one limit for requests of any size. `wait` gives each its own.
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year")
            .build()?;
        Ok(Self {
            store: Box::new(PrefixStore::new(s3, prefix)),
            kind: Kind::S3 { timeout, pace: Mutex::default() },
        })
    }

    fn in_folder(folder: PathBuf) -> anyhow::Result<Self> {
        ensure!(folder.is_dir(), "there is no folder {}", folder.display());
        let files = LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true).with_automatic_cleanup(true);
        Ok(Self { store: Box::new(files), kind: Kind::Folder(folder) })
    }

    /// Waits for a request without a body, or for the next part of an answer.
    fn wait<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let Kind::S3 { timeout, .. } = self.kind else { return RUNTIME.block_on(request).map_err(convert) };
        within(timeout, request).ok_or_else(|| timed_out(timeout))?
    }

    /// Makes a request whose body has so many bytes. Nothing shows how much of that has gone out, so a slow link looks like a
    /// request that will never be answered. The first attempt gets about what the link has lately needed, and each later one
    /// twice as long as the last.
    fn send<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        bytes: usize,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let Kind::S3 { timeout, pace } = &self.kind else { return self.wait(request()) };
        let pace = || pace.lock().expect("no holder of this lock panics");
        let limit_at = |pace: f64| timeout.saturating_add(Duration::from_secs_f64(bytes as f64 * pace));
        let longest = limit_at(SLOWEST_BYTES_A_SECOND.recip());
        let mut limit = limit_at(2.0 * *pace());
        loop {
            // A small request has just one attempt.
            limit = if limit.saturating_mul(2) > longest || limit.is_zero() { longest } else { limit };
            let began = Instant::now();
            match within(limit, request()) {
                Some(Ok(answer)) if bytes >= MEASURED_BYTES_MIN => {
                    *pace() = began.elapsed().as_secs_f64() / bytes as f64;
                    return Ok(answer);
                }
                Some(answer) => return answer,
                None if limit == longest => return Err(timed_out(limit)),
                None => tracing::warn!(bytes, "{}", timed_out(limit)),
            }
            limit *= 2;
        }
    }

    fn list_folder(&self, folder: &str) -> Result<object_store::ListResult> {
        self.wait(self.store.list_with_delimiter(Some(&folder.into())))
    }
}

/// The answer to a request, unless it takes longer than `limit`.
fn within<T>(limit: Duration, request: impl Future<Output = object_store::Result<T>>) -> Option<Result<T>> {
    RUNTIME.block_on(async { tokio::time::timeout(limit, request).await }).ok().map(|it| it.map_err(convert))
}

fn timed_out(limit: Duration) -> Error {
    let seconds = limit.as_secs_f64();
    Error::Store(format!(
        "a request has timed out after {seconds:.1} s. If the store is only slow, raise AWS_TIMEOUT"
    ))
}

/// One name for all the ways to write a location.
pub fn canonical_name(location: &str) -> String {
    let folder = std::fs::canonicalize(location).ok().filter(|_| !location.contains("://"));
    folder.map_or_else(|| location.trim_end_matches('/').into(), |it| it.display().to_string())
}

/// The name by which an agent reports its location to the nodes, and whether it is the first to use that.
///
/// Folders on two machines may have one path, and a shared folder may have agents on several. So a folder goes by the host that
/// first wrote to it, and records that.
pub fn reported_name(location: &str, store: &dyn Store) -> (String, bool) {
    let name = canonical_name(location);
    if location.contains("://") {
        return (name, false);
    }
    let own = gethostname::gethostname().to_string_lossy().into_owned();
    let may_be_backup = store.list("").is_ok_and(|names| {
        names.iter().any(|it| it == CLUSTER)
            || names.iter().all(|it| it.starts_with('.') || it == "lost+found")
    });
    let is_first = may_be_backup && store.create(HOST, own.clone().into()) == Ok(true);
    let first = store.get(HOST).ok().flatten().map_or(own, |it| String::from_utf8_lossy(&it).into_owned());
    (format!("{name}{}{first}", BackupStatus::BEFORE_HOST), is_first)
}

/// Closes a backup's folder to other users. It may have been made by hand, or by an earlier release.
pub fn make_private(location: &str) {
    if !location.contains("://")
        && let Err(error) = std::fs::set_permissions(location, Permissions::from_mode(0o700))
    {
        tracing::warn!(
            "other users can list {location}, and read what earlier releases have stored there: {error}"
        );
    }
}

fn convert(error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotImplemented { .. } => {
            Error::Unusable(format!("the store cannot hold a backup: {error}"))
        }
        _ if has_no_room(&error) => Error::full(&format!("{error}. `zonedb backup prune` can make room")),
        _ => Error::Store(error.to_string()),
    }
}

/// Turns the error for an absent object into `None`.
fn if_present<T>(answer: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match answer {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}

/// The library gives an S3 server's answer only as text. A full server's status is 507. A bucket's quota has no status of its own,
/// so it is told by the answer's code or message. The rest of the text has the object's name, which may be anything.
fn has_no_room(error: &object_store::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let mut kinds = causes.filter_map(|it| Some(it.downcast_ref::<std::io::Error>()?.kind()));
    let text = error.to_string().to_lowercase();
    let elements = ["<code>", "<message>"].map(|tag| text.split_once(tag)?.1.split('<').next());
    let names_quota = |it: &str| it.contains("quota") || it.contains("storage cap");
    // These statuses are for a quota of requests, or for a fault that passes.
    let is_passing = ["429 too many requests", "503 service unavailable"].iter().any(|it| text.contains(it));
    kinds.any(|kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || text.contains("507 insufficient storage")
        || !is_passing && elements.into_iter().flatten().any(names_quota)
}

impl Store for Objects {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let found = self.wait(async { if_present(self.store.get(&name.into()).await) })?;
        let Some(object) = found else { return Ok(None) };
        if let Kind::Folder(_) = self.kind {
            return self.wait(object.bytes()).map(Some);
        }
        // A download may take any time, as long as it does not stall.
        let (mut parts, mut bytes) = (object.into_stream(), Vec::new());
        while let Some(part) = self.wait(async { parts.next().await.transpose() })? {
            bytes.extend_from_slice(&part);
        }
        Ok(Some(bytes.into()))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let name = Path::from(name);
        self.send(bytes.len(), || self.store.put(&name, bytes.clone().into())).map(drop)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let name = Path::from(name);
        self.send(bytes.len(), || async {
            match self.store.put_opts(&name, bytes.clone().into(), PutMode::Create.into()).await {
                // The library also gives this error for a conflict, after which there may be no such object.
                Err(error @ object_store::Error::AlreadyExists { .. }) => {
                    if_present(self.store.head(&name).await)?.map(|_| false).ok_or(error)
                }
                other => other.map(|_| true),
            }
        })
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.list_folder(folder)?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        let mut names: Vec<String> = paths.map(Into::into).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn versions(&self, folder: &str) -> Result<BTreeMap<String, String>> {
        // A file may rot and keep its size and time, so its tag says nothing.
        if let Kind::Folder(_) = self.kind {
            return Ok(BTreeMap::new());
        }
        let objects = self.list_folder(folder)?.objects;
        Ok(objects.into_iter().filter_map(|it| Some((it.location.into(), it.e_tag?))).collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut deleted =
            self.store.delete_stream(stream::iter(names).map(|name| Ok(Path::from(name))).boxed());
        while self.wait(async { deleted.next().await.map(if_present).transpose() })?.is_some() {}
        Ok(())
    }

    fn delete_folder(&self, folder: &str) -> Result<usize> {
        let names = self.list(folder)?;
        let count = names.len();
        self.delete(names)?;
        // The library writes a file under a name that it never lists, and a killed writer leaves that behind.
        if let Kind::Folder(root) = &self.kind
            && let Err(error) = std::fs::remove_dir_all(root.join(folder))
            && !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
        {
            return Err(Error::Store(format!("cannot delete `{folder}`: {error}")));
        }
        Ok(count)
    }

    fn parallelism(&self) -> usize {
        READERS
    }
}

#[cfg(test)]
mod tests;
