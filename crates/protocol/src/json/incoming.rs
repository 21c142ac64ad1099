//! What a JSON client sends. Whatever a simple script has no use for may be left out.

use super::objections::Request;
use super::unambiguous::unambiguous;
use super::whole::whole;
use super::{Bookmark, Translator, arguments};
use crate::{
    Answer, CLIENT_MESSAGE_LIMIT_BYTES, Call, CallName, ClientMessage, Error, ErrorCode, Features, Hello,
    Known, STAND_IN, ServerMessage, Subscription, SubscriptionId,
};
use serde::Deserialize;
use serde_json::Value as Json;
use std::collections::BTreeMap;
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{Cells, Frontier, HistoryId, Position, SessionId, ShardId, Timestamp};

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Incoming {
    Hello(JsonHello),
    Call {
        #[serde(deserialize_with = "whole")]
        number: u64,
        name: String,
        #[serde(default, deserialize_with = "unambiguous")]
        args: Json,
        #[serde(default, deserialize_with = "whole")]
        settled_below: Option<u64>,
        #[serde(default, deserialize_with = "whole")]
        born: Option<Timestamp>,
    },
    Subscribe {
        #[serde(deserialize_with = "whole")]
        id: SubscriptionId,
        query: String,
        #[serde(default, deserialize_with = "unambiguous")]
        args: Json,
    },
    Unsubscribe {
        #[serde(deserialize_with = "whole")]
        id: SubscriptionId,
    },
    /// Without the braces, serde would accept unknown members.
    Ping {},
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct JsonHello {
    credential: Option<String>,
    #[serde(deserialize_with = "whole")]
    session: Option<SessionId>,
    #[serde(deserialize_with = "whole")]
    connection: Option<u64>,
    redirected: bool,
    partial_resets: bool,
    events_without_rows: bool,
    queue: bool,
    token: Option<String>,
    #[serde(deserialize_with = "whole")]
    answered: BTreeMap<String, Position>,
    /// That of `answered`, for a client that has no token.
    #[serde(deserialize_with = "whole")]
    history: Option<HistoryId>,
}

impl Translator {
    /// `schema` is `None` while the gateway has none. An error is what to tell the client in place of an
    /// answer from the gateway. If that is a `Goodbye`, the connection must be closed.
    pub fn decode(
        &mut self,
        text: &[u8],
        schema: Option<&Schema>,
        time: Timestamp,
    ) -> Result<ClientMessage, Box<ServerMessage>> {
        if text.len() > CLIENT_MESSAGE_LIMIT_BYTES
            && text.len() - token_bytes(text) > CLIENT_MESSAGE_LIMIT_BYTES
        {
            return Err(goodbye("a message is too long"));
        }
        let told = self.schema.clone();
        let schema = told.as_deref().or(schema);
        let incoming = serde_json::from_slice(text).map_err(|error| goodbye(&error.to_string()))?;
        Ok(match incoming {
            Incoming::Hello(hello) => ClientMessage::Hello(Box::new(self.hello(hello)?)),
            Incoming::Call { number, name, args, settled_below, born } => {
                let (name, args) = match call_arguments(schema, &name, &args) {
                    Ok(args) => (name.into(), args),
                    Err(error) => self.inquire(schema, (number, &name, &args), error)?,
                };
                // The order of calls needs births that do not go back, even if the clock does.
                self.latest_time = self.latest_time.max(time);
                self.unanswered.insert(number);
                let lowest = *self.unanswered.first().expect("it has this call");
                let (settled_below, born) =
                    (settled_below.unwrap_or(lowest), born.unwrap_or(self.latest_time));
                ClientMessage::Call(Call { number, name, args, settled_below, born })
            }
            Incoming::Subscribe { id, .. } if self.subscriptions.contains_key(&id) => {
                return Err(goodbye("that subscription's id is in use"));
            }
            Incoming::Subscribe { id, query, args } => {
                let (query, args) =
                    match pack(schema, &query, &args, |schema| Some(&schema.query_named(&query)?.params)) {
                        Ok(args) => (query, args),
                        Err(error) => {
                            let Some(schema) = schema else {
                                return Err(Box::new(ServerMessage::SubscriptionFailed { id, error }));
                            };
                            self.objections.add(Request::Subscription(id), &query, schema, error);
                            (STAND_IN.into(), Cells::default())
                        }
                    };
                let subscription = Subscription { id, query, args };
                self.subscriptions.insert(id, (subscription.clone(), false));
                ClientMessage::Subscribe(subscription)
            }
            Incoming::Unsubscribe { id } => {
                self.unwanted.extend(self.subscriptions.contains_key(&id).then_some(id));
                ClientMessage::Unsubscribe(id)
            }
            Incoming::Ping {} => ClientMessage::Ping,
        })
    }

    /// A call that does not fit the game becomes an inquiry, if it may have run under an earlier one (C5), and otherwise a stand-in.
    fn inquire(
        &mut self,
        schema: Option<&Schema>,
        (number, name, args): (u64, &str, &Json),
        error: Error,
    ) -> Result<(CallName, Cells), Box<ServerMessage>> {
        let Some(game) = schema else {
            return Err(Box::new(ServerMessage::Answer { number, answer: Answer::Refused(error) }));
        };
        self.objections.add(Request::Call(number), name, game, error);
        Ok(inquiry(schema, name, args)
            .filter(|_| self.may_resend)
            .unwrap_or_else(|| (STAND_IN.into(), Cells::default())))
    }

    fn hello(&mut self, hello: JsonHello) -> Result<Hello, Box<ServerMessage>> {
        let Bookmark { known, floors, token } = match hello.token {
            Some(text) => {
                Bookmark::parse(&text).ok_or_else(|| goodbye("the token is corrupt: leave it out"))?
            }
            None => Bookmark { known: None, floors: Frontier::default(), token: None },
        };
        let answered = hello.answered.iter().map(|(shard, at)| Some((ShardId(shard.parse().ok()?), *at)));
        let answered =
            answered.collect::<Option<_>>().ok_or_else(|| goodbye("`answered` is by shard number"))?;
        let known = known.or(hello.history.map(|history| Known { history, game_version: 0 }));
        self.known = known;
        self.may_resend = hello.session.is_some() && hello.connection != Some(1);
        self.seen = floors.iter().chain(token.iter().flat_map(|token| token.frontier.iter())).collect();
        let resumed = token.iter().flat_map(|token| &token.subscriptions);
        self.subscriptions
            .extend(resumed.map(|subscription| (subscription.id, (subscription.clone(), true))));
        let bit = |is_wanted: bool, feature: Features| if is_wanted { feature.0 } else { 0 };
        Ok(Hello {
            credential: hello.credential.unwrap_or_default(),
            session: hello.session.unwrap_or(self.session),
            // A session that the gateway made up has just this one.
            connection: hello.connection.unwrap_or(hello.session.is_none().into()),
            redirected: hello.redirected,
            known,
            floors,
            answered,
            token,
            features: Features(
                bit(hello.partial_resets, Features::PARTIAL_RESETS)
                    | bit(hello.events_without_rows, Features::EVENTS_WITHOUT_ROWS)
                    | bit(hello.queue, Features::QUEUE),
            ),
        })
    }
}

/// The length of a message's `token`, which alone may make it large. This reads past the rest and keeps none of it.
fn token_bytes(text: &[u8]) -> usize {
    #[derive(Deserialize)]
    struct WithToken<'a> {
        token: &'a str,
    }
    serde_json::from_slice(text).map_or(0, |message: WithToken| message.token.len())
}

/// Packs the arguments of the call `name`. `schema` is `None` while the gateway has none.
pub fn call_arguments(schema: Option<&Schema>, name: &str, args: &Json) -> Result<Cells, Error> {
    pack(schema, name, args, |schema| Some(&schema.call_named(name)?.params))
}

/// The name and the arguments of an inquiry about this call, if any version of the game gives it a row.
pub fn inquiry(schema: Option<&Schema>, name: &str, args: &Json) -> Option<(CallName, Cells)> {
    let declared = schema?.calls_ever().find(|call| call.name == name)?;
    let key: Vec<_> =
        declared.params.iter().filter(|param| Some(param.id) == declared.key).cloned().collect();
    let given = key.iter().filter_map(|param| Some((param.name.clone(), args.get(&param.name)?.clone())));
    Some((CallName::Unrunnable(name.into()), arguments(schema?, &key, &Json::Object(given.collect())).ok()?))
}

/// What to answer in place of `answer`, which is that of an inquiry. A gateway refuses one as an unknown name.
pub fn answer_to_inquiry(answer: Answer, objection: Option<Error>) -> Answer {
    match (answer, objection) {
        (Answer::Refused(why), Some(objection)) if why.code == ErrorCode::UnknownName => {
            Answer::Refused(objection)
        }
        (answer, _) => answer,
    }
}

fn pack<'a>(
    schema: Option<&'a Schema>,
    name: &str,
    args: &Json,
    params: impl FnOnce(&'a Schema) -> Option<&'a Vec<Field>>,
) -> Result<Cells, Error> {
    let schema = schema.ok_or_else(|| Error::new(ErrorCode::Unavailable, "the gateway has no game yet"))?;
    let unknown =
        || Error::new(ErrorCode::UnknownName, format!("the game exports no such thing as `{name:.64}`"));
    arguments(schema, params(schema).ok_or_else(unknown)?, args)
        .map_err(|why| Error::new(ErrorCode::BadArguments, format!("`{name}`: {why}")))
}

fn goodbye(why: &str) -> Box<ServerMessage> {
    Box::new(ServerMessage::Goodbye(Error::new(ErrorCode::Protocol, format!("{why:.300}"))))
}

#[test]
fn whole_numbers_may_have_a_point() {
    let decode = |text: &str| Translator::new(SessionId(1)).decode(text.as_bytes(), None, Timestamp(0));
    for text in [
        r#"{"type":"hello","session":9007199254740991.0,"connection":2.0,"history":3.0,"answered":{"0":4.0}}"#,
        r#"{"type":"call","number":2.0,"name":"go","settled_below":1.0,"born":1800000000000001.0}"#,
        r#"{"type":"subscribe","id":2.0,"query":"all"}"#,
        r#"{"type":"unsubscribe","id":2.0}"#,
    ] {
        assert_eq!(decode(text), decode(&text.replace(".0", "")));
        assert!(matches!(*decode(&text.replace("2.0", "2.5")).unwrap_err(), ServerMessage::Goodbye(_)));
    }
    assert!(decode(r#"{"type":"hello","connection":9007199254740993.0}"#).is_err());
}

/// Bug x-argument-twice.
#[test]
fn an_argument_that_is_named_twice_is_refused() {
    for head in [r#""call","number":1,"name":"f""#, r#""subscribe","id":1,"query":"q""#] {
        let error =
            serde_json::from_str::<Incoming>(&format!(r#"{{"type":{head},"args":{{"a":1,"a":2}}}}"#)).err();
        assert!(error.unwrap().to_string().contains("`a` is named twice"));
    }
}

/// Bug proof-6.
#[test]
fn a_ping_with_an_unknown_member_is_an_error() {
    let decode = |text: &str| Translator::new(SessionId(1)).decode(text.as_bytes(), None, Timestamp(0));
    assert_eq!(decode(r#"{"type":"ping"}"#), Ok(ClientMessage::Ping));
    let answer = decode(r#"{"type":"ping","id":1}"#).unwrap_err();
    assert!(matches!(*answer, ServerMessage::Goodbye(why) if why.code == ErrorCode::Protocol));
}
