//! `zonedb call` and `zonedb subscribe`: a player at the command line, through the public protocol.

use anyhow::{Context, Result, anyhow, bail};
use serde_json::{Value as Json, json};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;
use tokio::sync::mpsc;
use zonedb_client::{Builder, Client, Event, Traffic, sign_jwt_with};
use zonedb_model::schema::Schema;
use zonedb_protocol::{Expander, Frame, ServerMessage, json};
use zonedb_server::gateway::OPERATOR_CLAIM;
use zonedb_server::printing::{json_line, one_line};
use zonedb_server::signals::Stop;

/// How long to try for a gateway.
const PATIENCE: Duration = Duration::from_secs(5);
const JWT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(clap::Args)]
pub struct CallArgs {
    /// One of the calls that the game exports.
    name: String,
    /// Its arguments: each as NAME=VALUE, with the value in JSON or as bare text, or all as one JSON object.
    args: Vec<String>,
    #[command(flatten)]
    player: Player,
}

#[derive(clap::Args)]
pub struct SubscribeArgs {
    /// One of the queries that the game exports.
    query: String,
    /// Its arguments: each as NAME=VALUE, with the value in JSON or as bare text, or all as one JSON object.
    args: Vec<String>,
    /// Print the result as it is now, and stop.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    player: Player,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching a gateway")]
struct Player {
    /// The addresses of one or more gateways, separated by commas.
    #[arg(long, env = "ZONEDB_URL", value_delimiter = ',', default_value = "ws://127.0.0.1:7420")]
    url: Vec<String>,
    /// Be this player, by a JWT that is signed with --jwt-secret [default: a new guest].
    #[arg(long = "as", value_name = "SUBJECT", conflicts_with = "credential")]
    subject: Option<String>,
    /// Give that player this role. It may be repeated.
    #[arg(long, requires = "subject")]
    role: Vec<String>,
    /// The gateways' secret for JWTs.
    #[arg(long, env = "ZONEDB_JWT_SECRET", hide_env_values = true, value_name = "SECRET")]
    jwt_secret: Option<String>,
    /// The gateways' audiences. The JWT of --as is for the first.
    #[arg(long, env = "ZONEDB_JWT_AUDIENCE", value_name = "AUD")]
    jwt_audience: Vec<String>,
    /// The gateways' issuers. The JWT of --as is from the first.
    #[arg(long, env = "ZONEDB_JWT_ISSUER", value_name = "ISS")]
    jwt_issuer: Vec<String>,
    /// The claim in which the gateways look for roles.
    #[arg(long, env = "ZONEDB_JWT_ROLES_CLAIM", default_value = "roles", value_name = "NAME")]
    jwt_roles_claim: String,
    /// A JWT, or a guest's credential.
    #[arg(long, env = "ZONEDB_CREDENTIAL", hide_env_values = true)]
    credential: Option<String>,
    /// A certificate in PEM to trust for wss, besides the web's usual authorities.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
}

impl Player {
    async fn connect(self, prepare: impl FnOnce(Builder) -> Builder) -> Result<Client> {
        let credential = match (self.subject, self.jwt_secret) {
            (Some(subject), Some(secret)) => {
                let could_be_key = subject.parse().is_ok_and(|number: u64| number < zonedb_model::Key::LIMIT);
                if could_be_key && zonedb_server::gateway::is_oversized_number(&subject) {
                    bail!(
                        "only a subject below 2^51 is its own key, so this would not be the player whose key is {subject}. \
                         Give --as the `sub` of that player's JWT, or give a JWT or a guest's credential as --credential"
                    );
                }
                // A gateway looks for a claim of the whole name before it takes that for a path.
                let mut claims = json!({ self.jwt_roles_claim: self.role, OPERATOR_CLAIM: true });
                for (name, values) in [("aud", self.jwt_audience), ("iss", self.jwt_issuer)] {
                    values.first().into_iter().for_each(|value| claims[name] = json!(value));
                }
                sign_jwt_with(&secret, &subject, JWT_LIFETIME, claims)
            }
            (Some(_), None) => bail!(
                "--as needs the gateways' --jwt-secret: give it, or run this in the folder where `zonedb dev` runs"
            ),
            (None, _) => self.credential.unwrap_or_default(),
        };
        let mut builder = Client::builder(self.url).credential(&credential).patience(PATIENCE);
        if let Some(path) = self.trust {
            builder = builder
                .trust(std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?);
        }
        let client = match prepare(builder).connect().await {
            Err(error @ zonedb_client::Error::Unreachable(_)) => {
                bail!(
                    "{error}\nRun this in the folder where `zonedb dev` runs, or give --url with a gateway that is ready"
                )
            }
            client => client?,
        };
        if credential.is_empty() {
            eprintln!(
                "You are a new guest, {}. To be the same player each time, add --as NAME.",
                client.caller()
            );
        }
        Ok(client)
    }
}

/// Prints the answer as JSON. Anything but a commit is an error.
pub async fn call(CallArgs { name, args, player }: CallArgs) -> Result<()> {
    let args = parse_arguments(&args)?;
    let client = player.connect(|builder| builder.on_event(comment_on_queue)).await?;
    let done = client.call(&name, args).await.map_err(|error| anyhow!(one_line(&error.to_string())))?;
    let value = json::value_to_json(&client.schema(), &done.value);
    let answer =
        json!({ "outcome": "committed", "shard": done.shard, "position": done.position, "value": value });
    Ok(writeln!(std::io::stdout(), "{}", json_line(answer))?)
}

/// Prints ops as the JSON protocol has them. News of the connection goes to the standard error.
pub async fn subscribe(SubscribeArgs { query, args, once, player }: SubscribeArgs) -> Result<()> {
    let args = parse_arguments(&args)?;
    let (end, mut ended) = mpsc::channel(1);
    let mut printer = Printer {
        query: query.clone(),
        schema: Default::default(),
        expander: Expander::default(),
        has_begun: false,
        end: end.clone(),
    };
    let prepare = |builder: Builder| {
        let builder = builder.on_event(move |event| comment(event, &end));
        if once { builder } else { builder.tap(move |traffic| printer.see(traffic)) }
    };
    let client = player.connect(prepare).await?;
    let subscription = client.subscribe(&query, args).await?;
    if once {
        let lines =
            subscription.rows().into_iter().map(|row| json!({ "table": row.table(), "row": row.to_json() }));
        return lines
            .into_iter()
            .try_for_each(|line| writeln!(std::io::stdout(), "{}", json_line(line)))
            .or_else(judge_write);
    }
    let mut stop = Stop::watch()?;
    tokio::select! {
        () = stop.requested() => Ok(()),
        Some(outcome) = ended.recv() => outcome,
    }
}

/// A closed pipe only means that whoever reads has read enough.
fn judge_write(error: std::io::Error) -> Result<()> {
    match error.kind() {
        std::io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error).context("cannot write the rows"),
    }
}

struct Printer {
    query: String,
    schema: std::sync::Arc<Schema>,
    expander: Expander,
    /// Whether a snapshot has been printed.
    has_begun: bool,
    end: mpsc::Sender<Result<()>>,
}

impl Printer {
    fn see(&mut self, traffic: Traffic) {
        match traffic {
            Traffic::Received(ServerMessage::Welcome(welcome)) => {
                self.schema = welcome.schema.as_ref().unwrap_or(&self.schema).clone();
            }
            Traffic::Received(ServerMessage::Game { schema, .. }) => self.schema = schema.clone(),
            Traffic::Received(ServerMessage::Frame(frame)) => {
                let mut frame = frame.clone();
                self.expander.expand(&mut frame);
                if let Err(error) = self.print(&frame) {
                    let _ = self.end.try_send(judge_write(error));
                }
            }
            _ => {}
        }
    }

    fn print(&mut self, frame: &Frame) -> std::io::Result<()> {
        let mut out = std::io::BufWriter::new(std::io::stdout().lock());
        let is_snapshot = frame.sections.iter().any(|section| section.fresh);
        let is_dropped = !frame.ended.is_empty() && std::mem::take(&mut self.has_begun);
        if is_dropped || is_snapshot && std::mem::replace(&mut self.has_begun, true) || frame.reset.is_some()
        {
            writeln!(out, "{}", json!({ "op": "reset" }))?;
        }
        for op in frame.sections.iter().flat_map(|section| section.ops.iter().flatten()) {
            let shown =
                json::ShownOp { schema: &self.schema, query: self.schema.query_named(&self.query), op };
            writeln!(out, "{}", json_line(serde_json::to_string(&shown)?))?;
        }
        if !frame.sections.is_empty() {
            writeln!(out, "{}", json!({ "frontier": json::frontier_to_json(&frame.frontier) }))?;
        }
        out.flush()
    }
}

/// A wait in the queue of logins has no limit, so it must not pass in silence.
fn comment_on_queue(event: &Event) {
    if let Event::Queued(Some(place)) = event {
        eprintln!("the world is full: at place {place} in the queue of logins");
    }
}

fn comment(event: &Event, end: &mpsc::Sender<Result<()>>) {
    match event {
        Event::Resumed => eprintln!("resumed, with nothing missed"),
        Event::Reset(why) => eprintln!("the stream was cut ({why:?})"),
        Event::Replaced(_) => {
            eprintln!("began again from a snapshot, so changes and events may have been missed")
        }
        Event::Stalled(shards) if shards.is_empty() => eprintln!("no longer waiting"),
        Event::Stalled(shards) => eprintln!("waiting for the shards {}", json!(shards)),
        Event::Queued(_) => comment_on_queue(event),
        Event::Stopped(error) | Event::SubscriptionFailed { error, .. } => {
            drop(end.try_send(Err(error.clone().into())))
        }
        Event::Violation(violation) => drop(end.try_send(Err((*violation).into()))),
        _ => {}
    }
}

fn parse_arguments(words: &[String]) -> Result<Json> {
    let member = |word: &String| {
        let (name, value) = word.split_once('=').with_context(|| format!("write `{word}` as NAME=VALUE"))?;
        let is_json = serde_json::from_str::<Json>(value).is_ok();
        Ok(format!("{}:{}", json!(name), if is_json { value.into() } else { json!(value).to_string() }))
    };
    let object = match words {
        [object] if object.trim_start().starts_with('{') => object.clone(),
        _ => format!("{{{}}}", words.iter().map(member).collect::<Result<Vec<_>>>()?.join(",")),
    };
    json::read_unambiguous(&object).map_err(anyhow::Error::msg).context("the arguments are not valid JSON")
}
