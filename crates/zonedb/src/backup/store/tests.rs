//! The store against a mock of S3 on loopback that misbehaves as real ones do, and against a folder.

use super::*;
use axum::http::{Method, StatusCode, Uri};
use std::sync::Mutex;

const HEADERS: [(&str, &str); 2] = [("etag", "1"), ("last-modified", "Tue, 05 Jan 2027 09:30:00 GMT")];

/// What the mock does with the next write.
enum Quirk {
    /// It stores nothing, and answers 409.
    Conflict,
    /// It stores the object, and answers 500.
    LostAnswer,
    /// It takes so long over this write, and over all later ones.
    Slow(Duration),
    /// It takes the body, and never answers.
    Silent,
    /// It refuses this write and all later ones, with this status and these elements.
    Refusal(u16, &'static str),
}

#[derive(Default)]
struct Mock {
    objects: BTreeMap<String, Bytes>,
    quirks: Vec<Quirk>,
}

/// A store in which no write replaces an object, and which lacks bulk deletion.
fn mock(quirks: Vec<Quirk>, timeout: Duration) -> Objects {
    let state = Arc::new(Mutex::new(Mock { quirks, ..Mock::default() }));
    let serve = move |method: Method, uri: Uri, body: Bytes| async move {
        let quirk = if method == Method::PUT { state.lock().unwrap().quirks.pop() } else { None };
        if let Some(Quirk::Slow(delay)) = quirk {
            state.lock().unwrap().quirks.push(Quirk::Slow(delay));
            tokio::time::sleep(delay).await;
        } else if let Some(Quirk::Silent) = quirk {
            std::future::pending::<()>().await;
        } else if let Some(Quirk::Refusal(status, elements)) = quirk {
            state.lock().unwrap().quirks.push(Quirk::Refusal(status, elements));
            return (
                StatusCode::from_u16(status).unwrap(),
                HEADERS,
                format!("<Error>{elements}</Error>").into(),
            );
        }
        let (objects, name) = (&mut state.lock().unwrap().objects, uri.path().to_owned());
        let (status, body) = match (method, quirk) {
            (_, Some(Quirk::Conflict)) => (StatusCode::CONFLICT, None),
            (Method::PUT, _) if objects.contains_key(&name) => (StatusCode::PRECONDITION_FAILED, None),
            (_, Some(Quirk::LostAnswer)) => (StatusCode::INTERNAL_SERVER_ERROR, objects.insert(name, body)),
            (Method::PUT, _) => (StatusCode::OK, objects.insert(name, body)),
            (Method::POST, _) => (StatusCode::NOT_IMPLEMENTED, None),
            _ if !objects.contains_key(&name) => (StatusCode::NOT_FOUND, None),
            (Method::DELETE, _) => (StatusCode::OK, objects.remove(&name)),
            _ => (StatusCode::OK, objects.get(&name).cloned()),
        };
        (status, HEADERS, body.unwrap_or_default())
    };
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("dummy")
        .with_secret_access_key("dummy")
        .with_config(
            AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
            humantime::format_duration(timeout).to_string(),
        );
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
    Objects::in_s3(builder, "bucket/prefix", timeout).unwrap()
}

#[test]
fn a_conflict_that_stores_nothing_is_a_failure_and_no_other_writers_object() {
    let store = mock((0..=RETRIES).map(|_| Quirk::Conflict).collect(), TIMEOUT);
    assert!(matches!(store.claim("a", "ours".into()), Err(Error::Store(_))));
    assert_eq!(store.claim("a", "ours".into()), Ok(true));
    assert_eq!(store.claim("a", "theirs".into()), Ok(false));
}

#[test]
fn a_write_whose_answer_is_lost_has_claimed_its_name() {
    assert_eq!(mock(vec![Quirk::LostAnswer], TIMEOUT).claim("a", "ours".into()), Ok(true));
}

#[test]
fn objects_are_deleted_from_a_store_without_bulk_deletion() {
    let store = mock(Vec::new(), TIMEOUT);
    ["a", "c"].iter().for_each(|name| store.put(name, Bytes::new()).unwrap());
    store.delete(["a", "absent", "c"].map(String::from).into()).unwrap();
    assert_eq!(["a", "c"].map(|name| store.get(name).unwrap()), [None, None]);
}

#[test]
fn a_request_may_take_longer_the_more_it_carries() {
    let timeout = Duration::from_millis(100);
    let store = mock(vec![Quirk::Slow(5 * timeout)], timeout);
    store.put("large", vec![0; 1 << 20].into()).unwrap();
    let error = store.put("small", Bytes::new()).unwrap_err();
    assert!(matches!(&error, Error::Store(why) if why.contains("AWS_TIMEOUT")), "{error}");
}

/// Bug reports-9. Its only attempt was given a second for each 16 KiB, and then failed.
#[test]
fn a_large_upload_that_is_never_answered_is_soon_made_again() {
    let store = mock(vec![Quirk::Silent], Duration::from_millis(100));
    let segment = Bytes::from(vec![7; 1 << 20]);
    store.create("segment", segment.clone()).unwrap();
    let get = || store.get("segment").ok();
    assert_eq!(std::iter::repeat_with(get).flatten().next(), Some(Some(segment)));
}

/// Bug reports-2.
#[test]
fn a_bucket_at_its_quota_counts_as_full_and_no_other_refusal_does() {
    for (status, elements, is_full) in [
        (400, "<Code>XMinioAdminBucketQuotaExceeded</Code>", true),
        (403, "<Code>QuotaExceeded</Code>", true),
        (403, "<Code>AccessDenied</Code><Message>Bucket size quota is reached</Message>", true),
        (403, "<Code>AccessDenied</Code><Resource>/bucket/quota</Resource>", false),
        (429, "<Code>RequestQuotaExceeded</Code>", false),
    ] {
        let store = mock(vec![Quirk::Refusal(status, elements)], TIMEOUT);
        assert_eq!(store.put("quota", Bytes::new()).unwrap_err().is_full(), is_full, "{elements}");
        assert_eq!(store.create("quota", Bytes::new()).unwrap_err().is_full(), is_full, "{elements}");
    }
}

/// Bug shift-3.
#[test]
fn a_folder_is_reported_with_the_host_that_first_wrote_to_it() {
    let root = tempfile::tempdir().unwrap();
    let (store, path) = (Objects::in_folder(root.path().into()).unwrap(), root.path().to_str().unwrap());
    store.put("photos", Bytes::new()).unwrap();
    let (own, is_first) = reported_name(path, &store);
    assert_eq!((is_first, store.list("").unwrap()), (false, vec!["photos".into()]));
    store.put(CLUSTER, Bytes::new()).unwrap();
    assert_eq!([(); 2].map(|()| reported_name(path, &store)), [(own.clone(), true), (own.clone(), false)]);
    store.put(HOST, "elsewhere".into()).unwrap();
    let status = BackupStatus { location: reported_name(path, &store).0, ..BackupStatus::default() };
    assert!(status.location != own && status.location.ends_with("elsewhere"));
    assert_eq!(status.path(), canonical_name(path));
}

#[test]
fn an_expired_folder_goes_with_what_a_killed_writer_has_left_in_it() {
    let root = tempfile::tempdir().unwrap();
    let store = Objects::in_folder(root.path().into()).unwrap();
    ["bases/1/00000", "bases/2/00000"].iter().for_each(|name| store.put(name, Bytes::new()).unwrap());
    std::fs::write(root.path().join("bases/1/00001#1"), "half a snapshot").unwrap();
    assert_eq!([store.delete_folder("bases/1"), store.delete_folder("bases/1")], [Ok(1), Ok(0)]);
    assert_eq!(store.list("bases").unwrap(), ["bases/2"]);
}
