// Package syntax traverses the trees of PostgreSQL's parser.
package syntax

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// WalkNodes calls visit for each of nodes and, where it returns true, for that node's descendants.
func WalkNodes(visit func(*pg.Node) bool, nodes ...*pg.Node) {
	for _, node := range nodes {
		if node == nil || !visit(node) {
			continue
		}
		switch node.Node.(type) {
		case *pg.Node_AConst, *pg.Node_ParamRef, *pg.Node_ColumnRef, *pg.Node_String_: // No expression is below these.
		default:
			WalkFields(visit, node.ProtoReflect())
		}
	}
}

// WalkFields is WalkNodes for the nodes in the fields of message.
func WalkFields(visit func(*pg.Node) bool, message protoreflect.Message) {
	VisitChildren(message, func(child protoreflect.Message) {
		if node, isNode := child.Interface().(*pg.Node); isNode {
			WalkNodes(visit, node)
		} else {
			WalkFields(visit, child)
		}
	})
}

// VisitChildren calls visit for each message in a field of message.
func VisitChildren(message protoreflect.Message, visit func(protoreflect.Message)) {
	if _, isNode := message.Interface().(*pg.Node); isNode {
		// Range would test each of the several hundred alternatives.
		if field := message.WhichOneof(message.Descriptor().Oneofs().Get(0)); field != nil {
			visit(message.Get(field).Message())
		}
		return
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				visit(value.List().Get(index).Message())
			}
		default:
			visit(value.Message())
		}
		return true
	})
}
