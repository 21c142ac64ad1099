//! `POST /zonedb/call/NAME`: a backend service's call, which runs once however often it is sent.
//!
//! The listener's threads check the request. It then goes by way of the hub to one of the gateway's threads.

use super::sign_in::{Authenticator, Validity};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use ring::digest::{SHA256, digest};
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use zonedb_gateway::{Admitted, Gateway, ServiceCall};
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, FastMap, Moment, SessionId, Timestamp, codec};
use zonedb_protocol::{Answer, CLIENT_MESSAGE_LIMIT_BYTES, Error, ErrorCode, json};

/// These calls pass no `onAdmit` hook and have no limits of a connection, so a player's JWT must not be enough.
const SERVICE_ROLE: &str = "service";
/// Requests that wait for the hub. The listener allows fewer than this at once.
const QUEUE_MAX: usize = 1024;
/// A time before 2001 is in seconds, or was never set. Such a call would work in a new world, and be answered
/// *unknown* once its row had forgotten any session.
const EARLIEST_MILLIS: u64 = 1_000_000_000_000;

/// A request that has been checked, on its way to a thread.
pub struct Request {
    /// Without its arguments, which only a thread has the schema to pack.
    call: ServiceCall,
    args: Value,
    /// That of its JWT, which only a thread has the nodes' time to check.
    validity: Validity,
    /// The thread that takes it up says here where its response will come. Until then, to drop it is to refuse it.
    taken: oneshot::Sender<oneshot::Receiver<Response>>,
}

/// The route, and the requests that it takes.
pub fn routes(authenticator: Authenticator) -> (Router, mpsc::Receiver<Box<Request>>) {
    let (sender, requests) = mpsc::channel(QUEUE_MAX);
    let route = post(serve).layer(DefaultBodyLimit::max(CLIENT_MESSAGE_LIMIT_BYTES));
    (Router::new().route("/zonedb/call/{name}", route).with_state((authenticator, sender)), requests)
}

async fn serve(
    State((authenticator, hub)): State<(Authenticator, mpsc::Sender<Box<Request>>)>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let (call, args, validity) = match read(&authenticator, name, &headers, &body) {
        Ok(request) => request,
        Err(error) => return respond(&Answer::Refused(error), &Schema::default()),
    };
    submit(&hub, call, args, validity).await
}

async fn submit(
    hub: &mpsc::Sender<Box<Request>>,
    call: ServiceCall,
    args: Value,
    validity: Validity,
) -> Response {
    let (taken, response) = oneshot::channel();
    let _ = hub.send(Request { call, args, validity, taken }.into()).await;
    let Ok(response) = response.await else {
        let error = Error::new(ErrorCode::Unavailable, "this gateway is stopping");
        return respond(&Answer::Refused(error), &Schema::default());
    };
    response.await.unwrap_or_else(|_| respond(&Answer::Unknown, &Schema::default()))
}

fn read(
    authenticator: &Authenticator,
    name: String,
    headers: &HeaderMap,
    body: &[u8],
) -> Result<(ServiceCall, Value, Validity), Error> {
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let bad = |why: &str| Error::new(ErrorCode::Protocol, why);
    let jwt = header("authorization").and_then(|value| value.strip_prefix("Bearer "));
    let jwt = jwt.ok_or_else(|| Error::new(ErrorCode::Unauthorized, "send `Authorization: Bearer JWT`"))?;
    let (Admitted { caller, claimant, account, claims, .. }, validity) = authenticator.identify(jwt)?;
    if !claims.has_role(SERVICE_ROLE) {
        return Err(Error::new(
            ErrorCode::Unauthorized,
            format!("calls over HTTP require the role `{SERVICE_ROLE}`"),
        ));
    }
    let key = header("idempotency-key").filter(|key| !key.is_empty());
    let key =
        key.ok_or_else(|| bad("send an `Idempotency-Key`, which is the same in every attempt at this call"))?;
    let millis = header("idempotency-time").map_or_else(|| millis_of_uuid_v7(key), |time| time.parse().ok());
    let millis = millis.filter(|millis| *millis >= EARLIEST_MILLIS);
    let born = millis.and_then(|millis| millis.checked_mul(1000)).map(Timestamp).ok_or_else(|| {
        bad("use a UUID of version 7 as the `Idempotency-Key`, or send an `Idempotency-Time`: \
             when the call was first attempted, in milliseconds since 1970")
    })?;
    let hash = digest(&SHA256, &codec::encode(&(&name, key)));
    let session = SessionId(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes")));
    let args = if body.is_empty() {
        Ok(Value::Null)
    } else {
        serde_json::from_slice(body).map(|json::Unambiguous(args)| args)
    };
    let args =
        args.map_err(|error| Error::new(ErrorCode::BadArguments, format!("the body is not JSON: {error}")))?;
    let claims = std::sync::Arc::unwrap_or_clone(claims);
    Ok((
        ServiceCall {
            caller,
            claimant,
            account,
            claims,
            session,
            born,
            name: name.into(),
            args: Cells::default(),
        },
        args,
        validity,
    ))
}

/// Such a UUID begins with the time at which it was made (RFC 9562).
fn millis_of_uuid_v7(key: &str) -> Option<u64> {
    let groups: Vec<_> = key.split('-').collect();
    let is_v7 = groups.iter().map(|group| group.len()).eq([8, 4, 4, 4, 12]) && groups[2].starts_with('7');
    is_v7.then(|| u64::from_str_radix(&groups[..2].concat(), 16).ok())?
}

fn respond(answer: &Answer, schema: &Schema) -> Response {
    let status = match answer {
        Answer::Committed { .. } => StatusCode::OK,
        Answer::Rejected { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        Answer::Failed { .. } => StatusCode::FAILED_DEPENDENCY,
        Answer::Unknown => StatusCode::GATEWAY_TIMEOUT,
        Answer::Refused(error) => match error.code {
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::UnknownName => StatusCode::NOT_FOUND,
            ErrorCode::Limit => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Overloaded | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        },
    };
    (status, Json(json::answer_to_json(answer, schema))).into_response()
}

/// The requests that one thread's core is working on.
#[derive(Default)]
pub struct Pending {
    /// Each with why its call does not fit the game, if it has become an inquiry, and with the version of that game.
    replies: FastMap<u32, (oneshot::Sender<Response>, Option<Error>, u64)>,
    last_ticket: u32,
    /// Those that may fit a game which the gateway lacks, each with when it came.
    unfit: Vec<(Moment, Request)>,
}

impl Pending {
    pub fn start(&mut self, now: Moment, core: &mut Gateway, request: Request) {
        self.start_if_fit(now, core, (now, request));
    }

    fn start_if_fit(&mut self, now: Moment, core: &mut Gateway, (came, request): (Moment, Request)) {
        let packed = json::call_arguments(schema_of(core), &request.call.name, &request.args);
        let is_unfit = packed.is_err() && schema_of(core).is_some();
        let Some(may_judge) = (if is_unfit { core.on_unfit_call(now, came) } else { Some(Ok(())) }) else {
            return self.unfit.push((came, request));
        };
        let Request { call, args, validity, taken } = request;
        let (reply, response) = oneshot::channel();
        let _ = taken.send(response);
        let time =
            core.time(now).ok_or_else(|| Error::new(ErrorCode::Unavailable, "this gateway is starting"));
        if let Err(error) = time.and_then(|time| validity.check(time)).and(may_judge) {
            return drop(reply.send(respond(&Answer::Refused(error), &Schema::default())));
        }
        let (call, objection) = match packed {
            Ok(args) => (ServiceCall { args, ..call }, None),
            Err(error) => match json::inquiry(schema_of(core), &call.name, &args) {
                Some((name, args)) => (ServiceCall { name, args, ..call }, Some(error)),
                None => return drop(reply.send(respond(&Answer::Refused(error), &Schema::default()))),
            },
        };
        self.last_ticket = self.last_ticket.wrapping_add(1);
        self.replies.insert(self.last_ticket, (reply, objection, game_version(core)));
        core.on_service_call(now, self.last_ticket, call);
    }

    /// Goes on with the requests that have waited, and sends the responses for which the core has answers.
    pub fn finish(&mut self, now: Moment, core: &mut Gateway) {
        std::mem::take(&mut self.unfit).into_iter().for_each(|it| self.start_if_fit(now, core, it));
        for (ticket, answer) in core.take_service_answers() {
            let (reply, objection, version) = self.replies.remove(&ticket).expect("a call is answered once");
            let answer = match json::answer_to_inquiry(answer, objection) {
                // The arguments were packed for the earlier game, and the same body may fit this one.
                Answer::Refused(why)
                    if why.code == ErrorCode::BadArguments && version != game_version(core) =>
                {
                    let why = "a publish has changed this call's parameters while it was under way";
                    Answer::Refused(Error::new(ErrorCode::Unavailable, why))
                }
                answer => answer,
            };
            let _ = reply.send(respond(&answer, schema_of(core).unwrap_or(&Schema::default())));
        }
    }
}

fn game_version(core: &Gateway) -> u64 {
    core.map().map_or(0, |map| map.game_version)
}

fn schema_of(core: &Gateway) -> Option<&Schema> {
    core.map().filter(|map| map.game_version > 0).map(|map| &map.game.schema)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_a_stopping_gateway_drops_is_unknown_only_if_a_thread_had_taken_it_up() {
        for (is_taken, status) in
            [(false, StatusCode::SERVICE_UNAVAILABLE), (true, StatusCode::GATEWAY_TIMEOUT)]
        {
            let (hub, mut requests) = mpsc::channel::<Box<Request>>(1);
            let (caller, claims, born, name, args) = Default::default();
            let call = ServiceCall {
                caller,
                claimant: None,
                account: None,
                claims,
                session: SessionId(1),
                born,
                name,
                args,
            };
            let stop = async {
                let request = requests.recv().await.unwrap();
                if is_taken {
                    request.taken.send(oneshot::channel().1).unwrap();
                }
            };
            assert_eq!(
                tokio::join!(submit(&hub, call, Value::Null, Validity::default()), stop).0.status(),
                status
            );
        }
    }

    #[test]
    fn only_a_uuid_of_version_7_has_a_time() {
        assert_eq!(millis_of_uuid_v7("01940000-0001-7abc-8def-0123456789ab"), Some(0x0194_0000_0001));
        for key in ["01940000-0001-4abc-8def-0123456789ab", "order-7", "0194000x-0001-7abc-8def-0123456789ab"]
        {
            assert_eq!(millis_of_uuid_v7(key), None, "{key}");
        }
    }
}
