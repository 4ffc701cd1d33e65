// Commits with the client of protoc-gen-go-grpc.
package main

import (
	"context"
	"log"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	messages "kuroshio/v1"
)

func main() {
	address, token, database := os.Args[1], os.Args[2], os.Args[3]
	connection, err := grpc.Dial(address, grpc.WithInsecure())
	if err != nil {
		log.Fatal(err)
	}
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+token)
	addition := &messages.CounterUpdate_Add{Add: &messages.Addition{Amount: 1 << 60}}
	counter := &messages.Mutation_Counter{Counter: &messages.CounterUpdate{Key: []byte("\x02gold\x00"), Operation: addition}}
	request := &messages.CommitRequest{Database: database, RequestId: "first", Mutations: []*messages.Mutation{{Kind: counter}}}
	outcome, err := messages.NewKuroshioClient(connection).Commit(ctx, request)
	if err != nil || outcome.GetCommitted().Results[0].GetValue().GetInt() != 1<<60 {
		log.Fatalf("outcome is %v with the error %v, expected a commit", outcome, err)
	}
}
