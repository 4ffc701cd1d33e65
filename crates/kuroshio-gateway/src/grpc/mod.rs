//! The gRPC API `kuroshio.v1`. A call is authenticated before its body is read, within the budget. Each unary call is one call of
//! the service layer; `exchange` is the batching stream.

mod admin;
mod backup;
mod exchange;
mod page_message;
mod reply_body;
mod request_batches;
mod standard_services;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::middleware::{Next, from_fn_with_state};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{self, StreamExt};
use kuroshio_catalog::{Access, Binding};
use kuroshio_expression::compile_operation;
use kuroshio_grpc::{DatabaseOperation, Kuroshio, KuroshioServer, RequestBatch, convert_to_status, v1};
use kuroshio_proto::{InvalidRequest, Operation, OutcomeReply, Paging, RequestError};
use kuroshio_service::{
    MAX_BODY_BYTES, MAX_INLINE_RESULT_BYTES, Reservation, SendWindow, Service, Session, convert_result,
    get_required_access, measure_commit_excess,
};
use tokio_util::sync::CancellationToken;
use tonic::server::NamedService;
use tonic::{Request, Response, Status, Streaming};

use self::exchange::open_exchange;
use self::page_message::{encode_page, encode_page_start};
use self::reply_body::{
    EmptyStream, encode_message, encode_message_parts, install_reply_body, needs_padding, pad_reply_body,
    reply_with_message, reply_with_parts, reply_with_stream, take_large_read,
};
use self::request_batches::RequestBody;
use crate::connection::is_feed_route;

/// The only call with a stream of requests, which it admits in batches.
const EXCHANGE_PATH: &str = "/kuroshio.v1.Kuroshio/Exchange";

type CallResult<T> = Result<Response<T>, Status>;

pub fn build_router(service: Arc<Service>, cluster_id: String) -> Router {
    let api = GrpcApi(service.clone(), cluster_id);
    let server = KuroshioServer::new(api.clone()).max_decoding_message_size(MAX_BODY_BYTES);
    let path = format!("/{}/{{method}}", KuroshioServer::<GrpcApi>::NAME);
    Router::new()
        .route_service(&path, server)
        .route_layer(from_fn_with_state(service, admit_call))
        .merge(standard_services::build_router(api))
}

async fn admit_call(
    State(service): State<Arc<Service>>,
    request: axum::extract::Request,
    next: Next,
) -> axum::response::Response {
    let run_call = async {
        let (mut head, mut body) = request.into_parts();
        let session = service.open_session(&head.headers, &head.extensions).await?;
        let (mut body_reservation, is_feed) = (None, is_feed_route(head.uri.path()));
        let is_padded = head.uri.path() != EXCHANGE_PATH && needs_padding(&head.headers);
        if head.uri.path() != EXCHANGE_PATH {
            // A shorter copy of the same bundle can commit.
            let (content, reservation) =
                service.read_body(&session, body).await.map_err(RequestError::into_unknown)?;
            // A small body is decoded at once, and the budget of feed requests covers the wait that follows.
            let is_covered = is_feed && reservation.get_size_bytes() <= MAX_INLINE_RESULT_BYTES;
            (body, body_reservation) = (content.into(), (!is_covered).then_some(reservation));
        } else {
            head.extensions.insert(RequestBody::new(std::mem::take(&mut body)));
        }
        let reply_reservation = service.create_request_reservation(&session);
        head.extensions.insert(session);
        let call = next.run(axum::extract::Request::from_parts(head, body));
        let mut response =
            match body_reservation.take_if(|body| body.get_size_bytes() > MAX_INLINE_RESULT_BYTES) {
                Some(reservation) => Box::pin(run_large_call(call.boxed(), reservation)).await,
                None => call.await,
            };
        install_reply_body(&mut response, reply_reservation).await?;
        Ok::<_, RequestError>(
            response.map(|body| if is_padded { pad_reply_body(body, is_feed) } else { body }),
        )
    };
    run_call.await.unwrap_or_else(|error| convert_to_status(error).into_http())
}

/// Runs the first poll of `call`, which decodes and validates its complete message, outside the event loops.
async fn run_large_call<T: Send + 'static>(mut call: BoxFuture<'static, T>, reservation: Reservation) -> T {
    let size_bytes = reservation.get_size_bytes();
    let poll_once = move || (call.as_mut().now_or_never(), call, reservation);
    match convert_result(size_bytes, poll_once).await {
        (Some(response), ..) => response,
        (None, call, _reservation) => call.await,
    }
}

fn split_request<M>(request: Request<M>) -> (Session, M) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("admit_call precedes every call"), message)
}

/// Makes the pages of the ranges that `operation` reads fit gRPC's default receive limit.
fn set_paging(operation: &mut Operation) {
    match operation {
        Operation::Read(read) => read.paging = Paging::UnaryGrpc,
        Operation::Commit { read: Some(read), .. } => read.paging = Paging::UnaryGrpc,
        _ => {}
    }
}

fn convert_outcome(outcome: OutcomeReply) -> (v1::Outcome, usize) {
    let message = v1::Outcome::from(outcome);
    let message_bytes = prost::Message::encoded_len(&message);
    (message, message_bytes)
}

/// The service and the id of its cluster.
#[derive(Clone)]
struct GrpcApi(Arc<Service>, String);

impl GrpcApi {
    /// Returns the token that ends the stream of `request`.
    fn get_shutdown_token<M>(&self, request: &Request<M>) -> CancellationToken {
        let window = request.extensions().get::<Arc<SendWindow>>();
        window.map_or_else(|| self.0.shutdown.clone(), |window| window.get_retirement_token())
    }

    async fn handle_call<M, T, Reply: Future<Output = Result<T, RequestError>>>(
        &self,
        request: Request<M>,
        handler: impl FnOnce(Session, M) -> Reply,
    ) -> CallResult<T> {
        let (session, message) = split_request(request);
        handler(session, message).await.map(Response::new).map_err(convert_to_status)
    }

    async fn fetch_outcome<M: prost::Message>(
        &self,
        request: Request<M>,
        parse_message: fn(M) -> Result<DatabaseOperation, InvalidRequest>,
    ) -> CallResult<v1::Outcome> {
        let response = self.handle_call(request, |session, message| async move {
            let body_bytes = message.encoded_len();
            let DatabaseOperation { database, incarnation, mut operation } = parse_message(message)?;
            set_paging(&mut operation);
            compile_operation(&mut operation)?;
            let (access, binding) =
                (get_required_access(&operation), Binding::for_operation(&operation, incarnation));
            let route = self.0.resolve_bound_database(&session, &database, access, binding).await?.route;
            let _charge = self.0.charge_database(&session, route, body_bytes)?;
            let excess_bytes = measure_commit_excess(&operation, body_bytes);
            let _decoded_charge = self.0.charge_decoded_commit(&session, route, excess_bytes)?;
            Ok(match self.0.fetch_encoded_outcome(&session, route, &operation, convert_outcome).await? {
                (message, Some(reservation)) => reply_with_message(
                    convert_result(reservation.get_size_bytes(), move || {
                        encode_message(&message, reservation)
                    })
                    .await,
                ),
                (message, None) => Response::new(message),
            })
        });
        response.await.map(Response::into_inner)
    }
}

#[tonic::async_trait]
impl Kuroshio for GrpcApi {
    type WatchChangesStream = EmptyStream<v1::ChangesResponse>;
    type ListHeadsStream = EmptyStream<v1::HeadPage>;
    type ExchangeStream = EmptyStream<v1::ReplyBatch>;

    async fn commit(&self, request: Request<v1::CommitRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, DatabaseOperation::try_from).await
    }

    async fn erase(&self, request: Request<v1::EraseRequest>) -> CallResult<v1::Outcome> {
        self.commit(request.map(Into::into)).await
    }

    async fn cancel(&self, request: Request<v1::OutcomeRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, v1::OutcomeRequest::parse_cancellation).await
    }

    async fn lookup(&self, request: Request<v1::OutcomeRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, v1::OutcomeRequest::parse_lookup).await
    }

    async fn get_incarnation(
        &self,
        request: Request<v1::IncarnationRequest>,
    ) -> CallResult<v1::IncarnationResponse> {
        self.handle_call(request, |session, message| async move {
            let database = self.0.resolve_current_database(&session, &message.database).await?;
            Ok(v1::IncarnationResponse { incarnation: database.get_incarnation().0 })
        })
        .await
    }

    async fn read(&self, request: Request<v1::ReadRequest>) -> CallResult<v1::ReadResponse> {
        let response = self.handle_call(request, |session, message| async move {
            let body_bytes = prost::Message::encoded_len(&message);
            let binding = Binding::for_query(message.incarnation);
            let (name, mut read) = message.parse_request()?;
            read.paging = Paging::UnaryGrpc;
            let database = self.0.resolve_bound_database(&session, &name, Access::Read, binding).await?;
            let mut reservation = self.0.create_reservation(&session);
            let _charge = self.0.charge_database(&session, database.route, body_bytes)?;
            let mut response = self.0.read_entries(&session, &database, read, &mut reservation).await?;
            let reply = convert_result(reservation.get_size_bytes(), move || {
                if let Some(message) = take_large_read(&mut response) {
                    return Ok(reply_with_parts(encode_message_parts(message, reservation)));
                }
                let message = v1::ReadResponse::from(response);
                reservation
                    .resize_to(prost::Message::encoded_len(&message))
                    .map(|()| reply_with_message(encode_message(&message, reservation)))
            });
            Ok(reply.await?)
        });
        response.await.map(Response::into_inner)
    }

    async fn get_changes(&self, request: Request<v1::ChangesRequest>) -> CallResult<v1::ChangesResponse> {
        let response = self.handle_call(request, |session, message| async move {
            let (name, changes) = message.parse_request()?;
            let page = self.0.poll_changes(session, &name, changes).await?;
            Ok(reply_with_message(encode_page_start(page).await))
        });
        response.await.map(Response::into_inner)
    }

    async fn watch_changes(
        &self,
        request: Request<v1::ChangesRequest>,
    ) -> CallResult<Self::WatchChangesStream> {
        let shutdown = self.get_shutdown_token(&request);
        let response = self.handle_call(request, |session, message| async move {
            let (name, changes) = message.parse_request()?;
            let stall_policy = self.0.create_stall_policy(&session);
            let (first_page, subscription) = self.0.open_subscription(session, &name, changes).await?;
            let later_pages = stream::try_unfold(subscription, |mut subscription| async move {
                let Some(page) = subscription.receive_page().await else { return Ok(None) };
                Ok(Some((encode_page(page.map_err(convert_to_status)?).await, subscription)))
            })
            .take_until(shutdown.cancelled_owned());
            let mut response =
                reply_with_stream(stream::iter([Ok(encode_page(first_page).await)]).chain(later_pages));
            response.extensions_mut().insert(stall_policy);
            Ok(response)
        });
        response.await.map(Response::into_inner)
    }

    async fn exchange(&self, request: Request<Streaming<RequestBatch>>) -> CallResult<Self::ExchangeStream> {
        let body = request.extensions().get::<RequestBody>().expect("admit_call precedes every call").clone();
        let (shutdown, (session, _)) = (self.get_shutdown_token(&request), split_request(request));
        Ok(reply_with_stream(open_exchange(self.0.clone(), session, body, shutdown)))
    }

    async fn create_database(
        &self,
        request: Request<v1::DatabaseDefinition>,
    ) -> CallResult<v1::CreateDatabaseResponse> {
        self.handle_call(request, |session, message| async move {
            let created = self.0.create_databases(&session, vec![admin::parse_definition(message)?]).await?;
            Ok(v1::CreateDatabaseResponse { created: created[0] })
        })
        .await
    }

    async fn create_databases(
        &self,
        request: Request<v1::CreateDatabasesRequest>,
    ) -> CallResult<v1::CreateDatabasesResponse> {
        self.handle_call(request, |session, message| async move {
            let definitions =
                message.databases.into_iter().map(admin::parse_definition).collect::<Result<_, _>>()?;
            Ok(v1::CreateDatabasesResponse { created: self.0.create_databases(&session, definitions).await? })
        })
        .await
    }

    async fn describe_database(
        &self,
        request: Request<v1::DatabaseName>,
    ) -> CallResult<v1::DatabaseDescription> {
        self.handle_call(request, |session, message| async move {
            let description = self.0.describe_database(&session, &message.name, message.allows_stale_record);
            Ok(admin::convert_description(description.await?, &self.1))
        })
        .await
    }

    async fn list_databases(
        &self,
        request: Request<v1::ListDatabasesRequest>,
    ) -> CallResult<v1::ListDatabasesResponse> {
        self.handle_call(request, |session, message| async move {
            let limit = message.limit.map(|limit| limit as usize);
            let (records, next_after) =
                self.0.list_databases(&session, message.after.as_deref(), limit).await?;
            let databases =
                records.iter().map(|record| admin::convert_record(&self.0.catalog, record)).collect();
            Ok(v1::ListDatabasesResponse { databases, next_after })
        })
        .await
    }

    async fn get_cluster_time(&self, request: Request<v1::Empty>) -> CallResult<v1::ClusterTime> {
        self.handle_call(request, |_, _| async move {
            Ok(v1::ClusterTime { time_ms: self.0.catalog.fetch_time_ms().await? })
        })
        .await
    }

    async fn move_database(&self, request: Request<v1::MoveDatabaseRequest>) -> CallResult<v1::Empty> {
        self.handle_call(request, |session, message| async move {
            let survive = admin::parse_survive(message.survive)?;
            self.0
                .move_database(
                    &session,
                    &message.name,
                    &message.home_region,
                    survive,
                    message.revision,
                    message.incarnation,
                )
                .await
                .map(|()| v1::Empty {})
        })
        .await
    }

    async fn delete_database(
        &self,
        request: Request<v1::DeleteDatabaseRequest>,
    ) -> CallResult<v1::Confirmation> {
        self.handle_call(request, |session, message| async move {
            self.0.delete_database(&session, &message.name, message.revision).await?;
            Ok(v1::Confirmation::default())
        })
        .await
    }

    async fn create_token(&self, request: Request<v1::TokenDefinition>) -> CallResult<v1::IssuedToken> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let definition = admin::parse_token_definition(message)?;
            self.0
                .perform_change(&session, self.0.catalog.create_token(None, definition))
                .await
                .map(admin::convert_issued_token)
        })
        .await
    }

    async fn list_tokens(&self, request: Request<v1::Empty>) -> CallResult<v1::ListTokensResponse> {
        self.handle_call(request, |session, _| async move {
            session.authorize_cluster_admin()?;
            let records = self.0.authorize_result(&session, self.0.catalog.list_tokens().await).await?;
            Ok(v1::ListTokensResponse {
                tokens: records.iter().map(|record| admin::convert_token(record)).collect(),
            })
        })
        .await
    }

    async fn describe_token(&self, request: Request<v1::TokenId>) -> CallResult<v1::DescribeTokenResponse> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let record = self
                .0
                .authorize_result(&session, self.0.catalog.describe_token(&parse_token_id(message)?).await)
                .await?;
            Ok(v1::DescribeTokenResponse { record: record.as_deref().map(admin::convert_token) })
        })
        .await
    }

    async fn rotate_token(&self, request: Request<v1::TokenId>) -> CallResult<v1::RotateTokenResponse> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let rotation = self.0.catalog.rotate_token(&message.id, message.issued_at_ms);
            let (issued, unconfirmed_nodes) = self.0.perform_change(&session, rotation).await?.unzip();
            Ok(v1::RotateTokenResponse {
                issued: issued.map(admin::convert_issued_token),
                unconfirmed_nodes: unconfirmed_nodes.unwrap_or_default(),
            })
        })
        .await
    }

    async fn revoke_token(&self, request: Request<v1::TokenId>) -> CallResult<v1::RevokeTokenResponse> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let id = parse_token_id(message)?;
            let unconfirmed_nodes = self.0.perform_change(&session, self.0.catalog.revoke_token(&id)).await?;
            let revoked = unconfirmed_nodes.as_ref().is_some_and(Vec::is_empty);
            Ok(v1::RevokeTokenResponse { revoked, unconfirmed_nodes: unconfirmed_nodes.unwrap_or_default() })
        })
        .await
    }

    async fn confirm_tokens(&self, request: Request<v1::Empty>) -> CallResult<v1::Confirmation> {
        self.handle_call(request, |session, _| async move {
            Ok(v1::Confirmation { unconfirmed_nodes: self.0.confirm_tokens(&session).await? })
        })
        .await
    }

    async fn list_heads(&self, request: Request<v1::ListHeadsRequest>) -> CallResult<Self::ListHeadsStream> {
        let (session, message) = split_request(request);
        let pages = backup::list_heads(self.0.clone(), self.1.as_str().into(), session, message).await;
        pages.map(reply_with_stream).map_err(convert_to_status)
    }

    async fn identify_database(
        &self,
        request: Request<v1::IdentifyDatabaseRequest>,
    ) -> CallResult<v1::IdentifyDatabaseReply> {
        self.handle_call(request, |session, message| backup::identify_database(&self.0, session, message))
            .await
    }

    async fn import_tokens(&self, request: Request<v1::ImportTokensRequest>) -> CallResult<v1::Confirmation> {
        self.handle_call(request, |session, message| backup::import_tokens(&self.0, session, message)).await
    }
}

/// Returns the id of a call that takes no condition.
fn parse_token_id(v1::TokenId { id, issued_at_ms }: v1::TokenId) -> Result<String, InvalidRequest> {
    match issued_at_ms {
        Some(time_ms) => {
            Err(InvalidRequest::new(format!("issued_at_ms is {time_ms}, expected only in RotateToken")))
        }
        None => Ok(id),
    }
}
